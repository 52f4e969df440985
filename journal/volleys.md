# Hedging when a peer seldom searches

## The problem, and how we knew

On 100 two-core virtual machines search p99 was 61 to 124 ms, against a target of 50. Such machines stall for tens of
milliseconds, and a search asks a hundred of them. Hedges should hide every stall but the asker's own.

They were timed by a running 97th percentile of replies. That suits a peer that searches all the time. At full size a peer searches
once in 12 s, and gets a hundred samples that share one cause: its own machine. By the update rule, one stall of 50 ms raises the
percentile to 50 ms, and each later search lowers it by only a quarter. So several searches hardly hedge at all. The stall
itself makes the whole search late, which sends every lookup again.

We found this by reading, and reproduced it in `read_tail` with machines that stall. We did not trace it on the virtual machines.

## What we did

Sixteen or more messages that leave together for one region are a **volley**, and are judged against each other.

- The last eighth are late 1 ms after the others have answered, plus half the time that the three eighths before them took.
  That term grows with queues, so saturation does not raise the share that is hedged.
- If more than an eighth stay silent, they are late when no reply has come for a lone message's wait. Until one of the last
  quarter has answered, the asker's own machine is the suspect, and they get 40 ms more.
- Of a volley, only the first reply teaches the percentile.
- When only the last eighth is left, the search counts its votes and reads the likely records. It counts again at the end, and
  reads whatever that adds.

## In the simulator

`read_tail 1000 6000`, one run each. Peers share 100 machines that stall for 2 ms or more, with a power-law tail. A search
is 128 reads, and under stalls two more afterwards. We chose the stalls by arithmetic on the bare datagrams' p99, so trust only the comparison.

| | before: p50, p99 in ms | messages | with volleys | messages |
| --- | --- | --- | --- | --- |
| mild stalls | 10.5, 17.9 | 95 | 10.5, 16.2 | 89 |
| mild stalls, 1% dead | 11.5, 21.2 | 96 | 11.3, 18.1 | 89 |
| heavy stalls | 14.0, 51.3 | 99 | 12.5, 32.8 | 91 |
| 1% loss | 3.6, 6.7 | 87 | 3.5, **7.5** | 87 |
| three regions without labels | 8.7, 12.6 | 159 | **16.2, 17.7** | 159 |

| variant, under heavy stalls | p99 | kept |
| --- | --- | --- |
| the last fifth, eighth or sixteenth are stragglers | 33.2, 35.0, 37.1, for 92.5, 91.0, 89.6 messages | an eighth |
| none, half or all of the spread as grace | 33.8, 35.0, 35.6 | half |
| the allowance for an own stall in proportion to the silent share | 35.0, but 91 ms for unlabelled regions | no |
| lone messages hedged at the 85th percentile, or regardless of queues (70 stalls a second) | 35.4 and 35.2, against 36.2 | no |

## On real processes

`bench/stalling_machines.py`, which stops each machine's peers 1.6 times a second for 8 to 300 ms. Both versions ran in turn,
and every run is shown. Waits are p99 in ms.

| | before | after |
| --- | --- | --- |
| 900 peers on 32 cores, stalling | 183, 148, 49 | 46, 46, **228** |
| the same, calm | 11, 124, 35 | 12, 11, 13 |
| seconds that the cores waited for their host in those runs | 99, 200, 125 | 105, 47, 232 |
| 300 peers as 15 unpinned machines on 5 shared cores, stalling | 32, 39, 38 | 32, 31, 39 |
| `make bench`, 32 cores | 4.8, 5.7, 5.4 | **18.1**, 6.6, 5.3 |
| `make bench`, 5 shared cores | 6.5, 5.6, 5.5 | 5.1, 5.0, 5.2 |

The host's noise is as large as the effect, so **these runs suggest a gain and do not prove one**. Among 16 peers no volley forms.
Under stalls both versions answered up to 0.07% of searches `busy` or otherwise not complete. In the one run that we broke down, all were `busy`.

In a traced run of the 300 peers, p99 was 16 ms inside the asking peer and 27 ms at its client. We take the difference for
requests that reach a stopped peer, which only a client that asks a second peer could hide.

Early record reads were tested by a coin for each search, on 360 peers with 211,674 words. Rounds a search fell from 1.30 to 1.06 and
from 1.36 to 1.07 in two runs, for about 0.1 more records. On loopback the wait did not change measurably: a round is under 1 ms there.

## Guesses that were wrong

- **First contact is costly.** It needs no handshake, and making the pair's key was about 1% of the profile.
- **The peer's thread blocks on its log while another thread syncs.** Six seconds of tracing 128 peers caught no such wait, though we did not test that trace on a known one.
- **Evicted centres stall the asker.** Those machines drop idle pages only if no process has touched them through a mapping, and
  every centre is compared once when it is mapped.
- **Something stands out in the CPU of a datagram.** On 128 peers system calls take 42%, and no function of ours passes 1.3%. We saved nothing.

## What is left

- An asker spends about 5 ms of CPU on a search of 77 messages. A third is walking the large vocabulary, mostly cache misses.
- That vocabulary makes a search about 176 lookups. At full size nearly each is a message, and all pass the asker's one network queue.
- The sync threads take 16% of the peers' CPU. A log that is written in advance would need no journal commit for each sync.

## The rules in 0.7.0

### Choosing a holder

A lookup goes to the asking peer itself if that is a holder. Otherwise it goes to one of the quickest holders, chosen so that a
search needs few messages. Distance is learned for each [area](learned-regions.md#the-rules-in-070).
From 96 peers on, a hot range's reads go to one of its quickest holders at random, and a peer that stands in at a second team is not preferred for that.

A late lookup is **hedged**: sent to another holder as well, and so on through all holders. Sixteen or more messages that leave
together for one region are a **volley**. The **usual time** below is that within which 97% of a region's answers come.

| an answer to | is late |
| --- | --- |
| a message outside a volley | after the usual time, or three times that if a part of it or of its reply has got through. With one or two reads that follow a volley, 1 ms after the time in which seven eighths of that were answered, or a quarter more than its median |
| the last eighth of a volley | 1 ms after the other replies, or later if those came slowly. The wait is somewhat longer if a quarter is unanswered |
| a volley of which more is unanswered | once no reply at all has come for the usual time, or 40 ms later if the asker's own machine may have stalled |

When only the last eighth is late, the search reads its likeliest records meanwhile. Once a read is answered, nothing that its other tries have lost is asked for again. A hedge does not count as demand for its word or range.

A holder that was late, said `busy` or lacked a lease is avoided for 20 ms, and four times longer after each further miss, up to 5 s.
If over a quarter of a machine's replies come in the last eighth of their volleys, its peers are picked less often, down to one read in fifty.
If two holders decline a lookup, or none is left, the lookup goes to one
holder at a time, at gaps that grow from 5 to 480 ms. A search stops waiting for a range once each of its holders is gone, or has had no lease for 3 s.
