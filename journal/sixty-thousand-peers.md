# Sixty thousand peers, and a collapse

## The problem

The [first network of this size](thousand-machines.md) was never loaded. We had about 420 core-hours for a second, where 1,000
machines need 950. **It was founded, collapsed under load, and stayed collapsed when the load was gone.**
[The figures](figures-of-0.4.0.md#sixty-thousand-peers) are with those of 0.4.0. This page has the choices and the course of events.

## Choosing the shape

A start costs by the machine, so we put four times the peers on a quarter of the machines.

| option | our estimate | |
| --- | --- | --- |
| 500 machines of two cores, with 30,000 peers | ten minutes at half the load | no: not the size that we build for |
| 250 of five cores, with 240 peers each | ten minutes, 75 to 85% busy | no: twelve such were 65% busy, with a p99 of 143 ms |
| 250 of eight cores | six minutes | |
| **250 of six cores** | nearly nine minutes | chosen |

All of a machine's datagrams pass through one thread of its tunnel. A machine needed about 18,000 a second each way. The one that we
tested passed 30,000 with a p99 of 6 ms, and 45,000 with 13. **That test misled us.** It had one sender among idle machines. With all
250 busy, most tunnels were full at about 25,000, and a dozen machines fell behind well before that.

Pinning each peer to a core changed nothing in the rehearsal: CPU and waits stayed within their spread.

## What happened

| seconds after the founding | |
| --- | --- |
| 50 | All 60,000 are ready. Most machines have the seed of 253,596 words, and preload with 48 publishes in flight each. |
| 75 | 62,000 images are in, and publishes stop. Two machines are saturated, and still taking the seed. |
| 100 to 160 | Timeouts rise from 5,000 to 130,000 a second. In a new network a silent peer gets 30 s longer, so the two keep their ranges. |
| 160 | We destroy the two, and cut the preload to 7,440 images, nearly all of them repeats. Ten more machines are saturated by now. 1,170 live peers are listed as gone. |
| 260 | The network has recovered by itself. The slow machines' peers are back, and are being given ranges again. |
| 272 to 300 | The full load. Within 20 s, four searches in five are refused. For each lookup, more than two hedges are sent. |
| 300 | We stop it, and ask the ten slow machines' peers to leave. They do, but four more machines saturate. |
| 343 to about 410 | The full load again, on 57,120 peers, with the same result. |
| 428 to 508 | A quarter of the load. Complete answers fall from 79% to 9%, and no publish is acknowledged. |
| 520 to 575 | No load. Machines are 92% busy, with 100 datagrams and 6 timeouts for each peer and second. 3,300 live peers are listed as gone. We give up. |

We stopped the generators of both full loads before they had written their reports, so those rows come from the peers' counters.

## What we learned

- **A publish touches every machine.** It reaches about 290 teams and waits for all four holders of each. So one saturated machine in 250
  stops all publishes, though it is too lively to be dropped.
- **Failed publishes make work.** Stored records rose from 83,000 to 98,000 while every publish was `busy`, and the network tries to finish each.
  [In simulation](full-size-collapse-remedies.md), that alone keeps it collapsed.
- **The hedge budget does not bind at this size.** A peer may save up 2,000 hedges, which is a second or two of lookups among 16 peers, and two
  minutes among 60,000. A lookup without budget is also sent again every 300 ms.
- **A peer that returns is trusted at once.** Peers on saturated machines were dropped, came back as spares and were filled again.
- The founder stayed within its memory: no sample of any peer passed 60 MiB, where the first founder had taken 129.

## Mistakes

- We rehearsed on 12 machines and went straight to 250. The rehearsal's tunnels were already half busy, and we took that for slack.
- We began at the full load. Rising from a quarter on a healthy network would have given its limit, and figures below that limit.
- The preload began while machines were still taking the seed, and at three times the full rate of publishes.
- Each new load began before the network had recovered from the last. So the quarter load does not show what a healthy network can carry.
- We did not drop slow machines beforehand, although the first attempt had shown them.

## Twelve thousand peers

The last 76 core-hours went to 200 machines of two cores with 60 peers each, at a fifth of the load. That network was stable, but slow. Its
machines were two thirds busy, for 9.2 ms of CPU in a peer's second, and the worst waited for their hosts half of the time. Searches alone
had a p99 of 181 ms, and 383 beside publishes. We cannot say how much of that is the hosts', the size's or the [second look](second-look.md)'s.
