# A trial that nobody waits for

[A later entry](fences.md#coming-back) has the rules. This follows [the first design](suspension.md), and replaces its way of coming back.

## The problem, and how we knew

On 40 machines with one line capped at 5 Mbit/s, the publish p99 went back to 4 to 5.5 s whenever the suspended peers were tried again. A peer was
taken back once one datagram every 4 s had been on time, and then proved itself as a filling holder, for which writes wait. It also fetched all that it had
missed just then, over the same thin line. `mosaic-stress collapse --seconds 110` shows the same, once its p99 is printed for each 10 s.

## The options

| design | verdict |
| --- | --- |
| Copy each new batch to the suspended holder, and wait for nobody | Not built. It tests the line, but the catch-up still comes while writes wait. And its load is all or nothing, which harms the peers that serve behind the same line |
| Let writes skip a filling holder | Not built. Its promotion would then rest on the first holder's word, which is a new rule of safety |
| **Send it the batches that it missed, in amounts that double while it is on time** | Chosen. The trial and the catch-up are the same bytes, and nothing that is promised rests on them: the final fetch names what it has by hash, as before |
| Have a slow holder give up its lease | [Built later](resigning.md). It shortens a first suspension, and takes nothing off a trial |

## What each part gains

The publish p99 of each 10 s after the first, in seconds, with one machine at three quarters of its need. One run each, of seed 1. The rows of 360 peers have 9 machines, and
[hubs](hubs.md#hubs), so compare only rows of one size.

| peers | design | calm | each 10 s | epochs |
| --- | --- | --- | --- | --- |
| 120 | on trial as a filling holder | 0.25 | 0.3 0.3 0.3 0.7 **1.9** 0.2 **4.0** 1.0 0.3 0.3 | 401 |
| 120 | trials of missed batches | 0.25 | 0.5 0.2 0.3 0.3 0.2 0.3 0.2 0.3 0.3 0.3 | 201 |
| 480 | on trial as a filling holder | 1.4 | 1.6 **4.0 4.6** 2.1 **4.5** 1.7 **3.5 4.3** 1.8 2.4 | 1,544 |
| 480 | trials of missed batches | 1.9 | 1.4 1.4 **3.5** 1.4 2.3 1.7 2.6 1.4 2.4 **3.2** | 812 |
| 360 | the same | 1.0 | 1.0 1.0 1.9 **3.2** 1.5 1.0 2.0 **3.5** 2.1 | 641 |
| 360 | and no queue of 0.2 s meanwhile | 1.0 | 1.0 1.0 1.0 1.0 1.0 1.0 1.0 1.0 1.0 | 579 |

We had expected the trials alone to be enough. But the machine's own clients kept its line nearly full, so half of all trials took 0.3 to 0.54 s, just short of a strike.
Of 40 peers, one now and then passed by luck, and the messages of its own return made it late again. One threshold cannot serve for both leaving and coming back.
The stricter one is on heartbeats, against that neighbour's least round trip, since a trial's time also depends on its size and on the disk.

The first 10 s were unchanged, at 6 to 7 s, until [slow holders gave up their leases](resigning.md).

## Large datagrams

A return used to need an absence of strikes. So a holder that drops large datagrams could come back wherever nobody had probed it: under a new first holder, or while all holders stalled.
Time now counts only between answered trials, which fill a datagram each way. Two ways back remain, on purpose: a restart, and a range that would otherwise have under three holders.

## A fault that comes and goes

A holder that relapses must be on time for 32 s and then 128 s, so it was replaced after 2 minutes, and all its ranges were copied. That is why `SixPeers.LossComesAndGoes` was disabled:
16 MB in the second half of its 200 s. But trials now bring such a holder up to date in each good spell, so only its newest writes have three copies. The 2 minutes therefore count from when it
last kept up. **This puts the copying off, and does not remove it:** after 15 minutes it is replaced all the same, since its ranges cannot split or move.

| 10 simulated minutes | copied in each half, kB/s | records to tidy at the end of each | most writes in memory in each, MB at all healthy peers | publish p99 |
| --- | --- | --- | --- | --- |
| 6 peers, 50% loss | 6.3, 0 | 80, 78 | 37.1, 37.1 | 0.29 s |
| 12 peers, capped line | 4.7, 4.6 | 83, 83 | 44.5, 46.0 | 0.19 s |
| 12 peers, large datagrams dropped | 2.5, 0 | 82, 83 | 42.4, 43.4 | 0.20 s |

Copying is counted at the healthy peers, and leaves out the trials, which carry each write once, as a holder would have got it. The price is memory: each holder keeps its
full 1 MiB for every such range, which is up to 7 MB a peer here.

## Naming a lossy peer sooner

Health once took 17.8 s to name a peer that lost 30%. Every other holder needed two strikes against it in 8 s, which is a matter of luck. The lossy peer's own heartbeats are lost as often,
so its strikes against a judge now count too, with a bar of three for the pair. Seconds until it is named among four idle simulated peers, over 40 seeds, when both of a pair still sent heartbeats.
With one exchange for each pair, the first row is 6.8 and 13.5.

| loss | before: median, longest | now |
| --- | --- | --- |
| 30% of what it sends | 9.5, 28.5 | 6.2, 13.8 |
| 20% of what it sends | 14.8, 76.5 | 10.5, 20.5 |
| 20% each way | 7.5, 26.2 | 4.8, 8.5 |
| 2% each way, which should not be named | never, in at least 30 of the 40 runs of 5 minutes; the soonest after 234 s | the same; the soonest after 40 s |

## What went, and what stayed

The flag that marked copies as uneven after a failed batch is gone. It acted only when the first holder later changed, and by then the finisher has written such a batch again.

We weighed deleting recent batches altogether, which would save about 150 lines. Then each stop of 3 s would cost a comparison of whole copies, over a gigabyte at full size. Timing
probes in place of batches would save about 70, but needs probes and syncs between all holders all the time. Both stay.
