# Testing slow peers

One capped machine of 40 took acknowledged publishes from 100% to 0.7%, and no test had noticed. The simulator had no bandwidth,
its seeds had at most 16 peers, and both it and the promise check asked for progress only after a fault had ended. The first step
of the cure was to make the failure cheap to repeat. This page has the tools' design, and what they measured of `354bacc`, which is
0.4.0 with its folders renamed. [The last section](#slow-peers-overload-and-partitions) defines the rows.

## Choices

| question | choice | why |
| --- | --- | --- |
| What is shared? | A machine's line each way, drive and processor, each one first-come queue | The collapse needs 40 or 60 peers behind one queue. A delay drawn for each link does not grow with the load, so nothing feeds back |
| What costs processor time? | A datagram, 28 µs of a two-core machine at each end | That gives the fifth of a machine that 60 calm peers used. A clock of real CPU time would not replay |
| How thin is a thin line? | A share of what the victim used while calm | 512 kbit/s is a different fault at each size and load. It also means that a design cannot pass by needing less |
| Which peers? | Whole nodes, with images of 300 descriptors and a seeded vocabulary | The loops that multiply are in the records and the index too. With one word, a publish would meet one team |
| Which checks? | Three cheap ones, and not the random runs' | Those scan every list of every peer at each acknowledgement. The seeds now have the same faults, and keep the full checks |
| When do requests come? | One at a random moment of each slot | Spells of equal length then have equal loads, and a ratio of 1.2 is not noise |

## 0.4.0 in the simulator

Seed 1. Each cell has the publishes acknowledged within 5 s, and the search p99 and the datagrams over calm. The limits are 99.9%, 1.5
and 1.2. On 120 peers, 5% are slow, or for `collapse` one machine of 12. Every search was complete, and no answer was wrong.

| row | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- |
| `collapse` | 14%, 1.02, 1.06 | 16%, 1.15, 1.34 | 43%, 1.81, 1.21 |
| `thin_uplink` | 12%, 1.06, 1.00 | 14%, 1.15, 1.32 | 47%, 2.02, 1.28 |
| `loss_20` | 17%, 1.28, 1.19 | 95%, 1.37, 1.14 | 100%, 1.78, 1.04 |
| `loss_50` | 12%, 1.11, 1.02 | 15%, 1.22, 1.39 | 15%, 2.01, 1.45 |
| `mtu_1280` | 9%, 1.43, 1.69 | 17%, 1.23, 1.94 | 18%, 1.52, 1.68 |
| `mtu_600` | 11%, 1.29, 1.26 | 15%, 1.22, 1.66 | 15%, 1.73, 1.63 |
| `slow_disk` | 52%, 1.00, 1.05 | 81%, 0.96, 1.10 | 95%, 1.03, 1.01 |
| `stutter_10` | 100%, 1.33, 0.98 | 100%, 1.00, 0.99 | 100%, 1.74, 1.02 |
| `stutter_75` | 100%, 2.12, 1.02 | 100%, 1.50, 1.04 | 100%, 2.16, 1.07 |
| `stutter_90` | 100%, 1.06, 1.46 | 100%, 1.01, 1.39 | 100%, 1.68, 1.25 |

A share of about 15% is what begins in the last 5 s of the fault, and is saved after its end.

**The collapse grows with the network.** On 480 peers and 12 machines it is 13%, 2.14, 1.65. It is milder than the 0.7% of 40 real machines:
the processors' queues hold only datagrams, and the fault lasts 40 s.

| row | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- |
| `overload_3`: goodput over the peak | 94% | 97% | 90% |
| `overload_10` | 83%, and 57% over its first 8 s | 57% | **0.4%**; service is back after 26 s |
| `partition_tenth`: processor work over calm | 0.95 | 1.06 | 1.46 |
| `partition_half` | 1.18 | 1.94 | **4.66**; traffic is not calm after 30 s |

With `sleepers`, the other three serve nothing. With two of 40 machines lost from 120 peers, the search p99 is 1.02 of calm, and the busiest peer
has 2.19 times the mean's reads. With `recurring_loss_50` on 12 peers, 82% of publishes are in time.

## 0.4.0 on real peers

`bench/slow_peers.py`, one run each, with the three sizes at once on four cores of a busy machine. Each cell has the publishes within 5 s,
and the datagrams over calm. Every search was complete and right. The search p99 is left out: with 300 calm searches there, it varied
from 0.3 to 5 times calm, and needs a quiet machine.

| row | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- |
| `calm` | 100%, 0.99 | 100%, 0.96 | 100%, 0.94 |
| `capped` | 11%, 0.93 | 10%, 0.99 | 0%, 1.17 |
| `thin_uplink` | 0%, 0.96 | 0%, 1.18 | 0%, 1.24 |
| `loss_20` | 12%, 1.01 | 92%, 0.79 | 100%, 1.01 |
| `loss_50` | 0%, 0.70 | 0%, 1.20 | 0%, 1.23 |
| `mtu_1280` | 0%, 1.12 | 0%, 1.37 | 2%, 1.18 |
| `mtu_600` | 0%, 0.95 | 0%, 1.25 | 0%, 1.34 |
| `slow_disk` | 54%, 0.89 | 92%, 0.98 | 97%, 0.86 |
| `stutter_75` | 100%, 1.00 | 100%, 1.03 | 100%, 1.00 |
| `stutter_90` | 100%, 1.19 | 100%, 1.30 | 100%, 1.25 |
| `partition_tenth`: CPU over calm | 0.96 | 0.86 | 1.25 |
| `partition_half` | 1.45 | 1.82 | 2.67 |
| `overload_10`: requests served a second, on one core | 302 | 270 | 149 |

With `sleepers` nothing is served. The two tools agree on which faults stop publishing. They disagree on overload: 120 real peers
did not collapse in 10 s. Those three runs had the short ramp that is described below, so we give no share of the peak.

## The promise check

On 0.4.0, `one_replacement_remains` failed in 8 of 8 races, and `omitted_fields_are_kept` in 7 of 12 cases. Beside a machine that
lost packets of over 600 bytes, 20 publishes in a row were not saved within 120 s. The earlier wait, for five in a row, can be met by luck
where refusals are quick.

## The new design on real peers

`bench/slow_peers.py` at `277c80a`, one run each, with four networks at once on four cores of a busy machine. Each cell has the
publishes within 5 s (limit 99.9%), the search p99 over calm (1.5) with its value, and the datagrams over calm (1.2). Misses are bold.
Every search was complete, and every answer was right.

| row | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- |
| `calm` | 100%, 0.34 (13 ms), 0.86 | 100%, 1.27 (28 ms), 0.86 | 100%, 1.06 (22 ms), 0.88 |
| `capped` | **92.7%**, 1.22 (280 ms), 1.00 | 100%, 0.85 (238 ms), 1.00 | 100%, 0.81 (194 ms), 1.11 |
| `thin_uplink` | 100%, 0.28 (17 ms), 1.11 | 100%, 0.19 (14 ms), 1.00 | 100%, 1.13 (21 ms), 1.09 |
| `loss_20` | 100%, 0.69 (35 ms), 0.87 | 100%, 0.45 (22 ms), 0.83 | 100%, **1.89** (28 ms), 1.12 |
| `loss_50` | 100%, **2.92** (71 ms), 1.00 | 100%, **3.91** (80 ms), 0.93 | 100%, 0.59 (27 ms), 1.14 |
| `mtu_1280` | 100%, **1.53** (46 ms), 0.94 | 100%, 1.01 (35 ms), 0.87 | 100%, 1.15 (30 ms), 0.94 |
| `mtu_600` | 100%, **2.71** (63 ms), 0.91 | 100%, **2.33** (50 ms), 0.98 | 100%, 0.75 (25 ms), 1.15 |
| `slow_disk` | 100%, **2.65** (46 ms), 0.86 | 100%, **1.72** (46 ms), 0.88 | 100%, 0.86 (34 ms), 1.15 |
| `stutter_75` | 100%, 1.31 (27 ms), 0.86 | 100%, 0.88 (25 ms), 0.87 | 100%, 1.33 (41 ms), 1.06 |
| `stutter_90` | 100%, 0.29 (31 ms), 0.78 | 100%, 0.26 (25 ms), 0.83 | 100%, 1.03 (29 ms), 1.06 |

- **The p99 is mostly noise here.** The row without a fault gives 0.34 to 1.27, and a calm spell has only 300 searches on the small networks. Still,
  `loss_50`, `mtu_600` and `slow_disk` miss at both small sizes, by 20 to 60 ms, so we do not claim that limit.
- **The datagrams are flattered.** Without a fault they are 0.86 to 0.88 of the calm spell, which comes too soon after the preload. Against that, the rows
  of 120 peers reach 1.3.
- `capped` ran while the machine was swamped, as its p99 shows. At `7625c76`, on a quieter machine, 6 peers gave 100%, 0.97 and 1.12, and `loss_50` gave 100%, 0.76 and 0.90.

| row | limit | 6 peers | 12 peers | 120 peers |
| --- | --- | --- | --- | --- |
| `partition_tenth`: CPU over calm | 1.33 | 0.88 | 0.88 | **1.34** |
| service is back after | 5 s | 0 s | 0 s | 0 s |
| datagrams over calm, 20 to 30 s later | about 1 | 0.88 | 1.00 | **1.27** |
| `partition_half`: CPU over calm | 1.33 | 0.97 | **1.37** | **1.92** |
| service is back after | 5 s | 3 s | 2 s | 0 s |
| datagrams over calm, 20 to 30 s later | about 1 | 0.92 | 0.93 | **1.81** |
| `overload_3`: goodput over the peak | 80% | 83% | not run | **72%** |
| `overload_10` | 80% | **75%** | **76%** | 98% |
| service is back after | 5 s | 2 to 3 s | 3 s | 2 to 3 s |

The overload rows are of `7625c76`, with the peers on one core that other work shared, so their peaks are rough. On 12 peers the generator was 1.7 s late.
No request went unanswered. With `sleepers`, the other three saved every publish and completed every search.

With `recurring_loss_50` on 12 peers, 98.7% of publishes were in time in the first minute, when the machine was swamped, and all in the other nine.
Nothing grew. The ten spells of loss copied 2.6, 2.8, 7.3, 1.8, 25, 2.4, 8.9, 11.4, 0 and 4.5 MB. After each, 77 to 118 records were waiting to be tidied,
with no trend. The largest peer's private memory began at 13.7 MiB, peaked at 21.9 and ended at 14.2.

**Publishes return after a partition.** The promise check ran 100 peers on ten namespaces and four cores, at `277c80a`. After a partition of one machine
for 43 s, the network was repaired in 1.9 s, and 20 publishes in a row took another 4.0 s. After a one-way partition of four machines for 46 s, those
took 11.6 and 15.4 s. All four promises were kept, but the run failed another check: 2,414 of 10,634 searches looked up too few descriptors. We blamed the new
pruning's limit of 8 lookups for a word, since that check's images fall in few words. That was not the whole cause: at `bca17a6`, without the limit,
4,076 of 11,959 did. Publishes returned in that run too, after 3.2 and 5.0 s, and after 35.5 and 5.5 s.

## Calm and fault in turn

The search p99s above were mostly the machine's noise. Calm and fault now take turns for 30 s each, with new victims each round, after a warm-up of 30 s. That alone was not
enough: beside compilers at work, twelve calm peers had a p99 of 23 to 148 ms. Under `chrt -r 1` it was 3 to 5 ms. The same program that had missed with `loss_50`, `mtu_600` and
`slow_disk` then gave 1.11, 1.15 and 0.92, so we changed nothing in the readers for this. What a fault does cost falls mostly in its first 10 s.

These are with [trials](trials.md). Each cell has the search p99 and the datagrams over calm. Every publish after the grace was acknowledged within 5 s, and every search was complete and right.
The small networks had three rounds, or 1,800 searches each way, with ten networks at once on four cores. Those of 120 peers had two rounds.

| row | 6 peers | 12 peers | 120 peers, alone on two cores | 120 peers, four networks on four cores, an earlier build |
| --- | --- | --- | --- | --- |
| `calm` | 1.03, 1.06 | 1.08, 0.99 | | |
| `capped` | 1.20, 1.00 | 1.14, 1.02 | 1.20, 1.20 | **2.20**, 1.18 |
| `thin_uplink` | 1.18, 0.96 | 1.03, 1.06 | 1.48, 1.12 | 1.48, 1.16 |
| `loss_20` | 1.23, 1.00 | 1.18, 1.04 | | 1.07, 1.14 |
| `loss_50` | 1.31, 0.99 | 1.10, 1.02 | 1.08, 1.12 | **1.76**, 1.20 |
| `mtu_600` | 1.22, 0.95 | 1.06, 1.03 | 1.04, **1.25** | 1.38, **1.22** |
| `slow_disk` | 0.97, 0.92 | 0.80, 1.01 | | 0.92, 1.12 |
| `stutter_10` | 1.07, 1.02 | 0.96, 0.97 | | |
| `stutter_75` | 1.09, 0.86 | 0.88, 1.01 | | 1.24, 1.09 |
| `stutter_90` | 1.08, 0.85 | 0.91, 0.99 | | 1.06, 1.05 |

We take the last column's two high p99s for four networks suspending their peers at one moment on shared cores, but the build differs too, so that is not shown.
With large datagrams dropped, 120 peers miss the limit on datagrams in both runs, and we have not found which messages those are.

## What a review of the new design found

Someone who had written none of it read the code against the promises, and ran seeds meanwhile: 471 of the usual kind, and four more of 100 peers.
No answer was wrong. Three faults came to light, each of which now has a test that fails without its fix.

| fault | found by | cause |
| --- | --- | --- |
| A range never recovered after two deaths | seed 1165 at `277c80a` | The third holder's disk had been full 90 s earlier. One refused write, or damage anywhere, made a disk doubtful for the rest of its run. The rule was old, but a suspension leaves a range with three copies for minutes. Now only a loss in that range counts, until the copy has been whole again |
| A returning holder could abort each of its sources | reading | A page of recent writes was closed only once it was full, and one more batch could take it past the size of a message |
| A merged write could abort a first holder | reading | Each part may be refused with a thumbnail or a word's plan, so a small request could need a reply of megabytes. Keys past a budget are now called unsaved, and come again |

Both aborts come from merging what used to travel alone, and no seed had met either.

`SixPeers.LossComesAndGoes` stayed disabled until [trials](trials.md#a-fault-that-comes-and-goes) were built. It passed three seeds at `77a3bba`, and failed four at `7625c76`, where the lossy holder is replaced once, in the second
half of the test's 200 s. The row takes that for growing copying. Over the full ten minutes it passes on three seeds.

## Mistakes

- **The first calm was not calm.** Ten seconds after the preload, a faultless spell on 120 peers had 0.88 of the "calm" datagrams, which turned
  a limit of 1.2 into 1.36. We take it for pairs of peers still meeting. After 40 s it is 0.98. The capped machine's need was inflated
  too: its `collapse` let 94% of publishes through, and now 43%.
- **The first peak was not the peak.** The rising load stopped once a fifth was refused, but publishes are refused first, and goodput goes on
  rising. Overload then showed 130% of the "peak". The load now rises until half is refused.
- **A refusal was charged two datagrams' work.** At ten times capacity that alone took about 30% of the processors, so no design could have reached 80%.
  Refusals are now free, and only real peers show what they cost.
- **A p99 near its limit passes by chance.** `stutter_75` on 12 peers gave 1.35 to 1.58 over four seeds. Try several before trusting a row.

## The rows in 0.7.0

### Slow peers, overload and partitions

`mosaic-stress` puts a network through one fault under steady load, and prints each figure beside its limit. Each named fault is a **row**, and takes about
4 s on 12 peers, 15 s on 120 and two minutes on 480. `make test` runs a selection on one seed each, as `stress_tests`, and [other seeds can fail](bugs/stress-rows-passed-by-their-seed.md). `--timeline` prints each second's service, pressure and datagrams by method.

```sh
ninja -C build mosaic-stress
build/bin/mosaic-stress loss_50 stutter_90 --peers 120 --share 0.05
build/bin/mosaic-stress collapse --peers 480 --machines 12
```

A slow fault strikes one peer, or a `--share` of them, or with `--whole-machines` that many machines. It lasts 40 s, and only the
healthy peers count. They must acknowledge 99.9% of publishes within 5 s, and complete 99.9% of searches. Their search p99 must
stay within 1.5 times that of the calm before, and their datagrams within 1.2 times. Publishes of the first 10 s are excused,
unless the victims stutter. **Full service** below means those two shares of 99.9%.

| slow row | each victim |
| --- | --- |
| `calm` | has no fault |
| `capped`, `collapse` | gets three quarters of the line that it used when calm. `collapse` caps a whole machine |
| `thin_uplink` | can send a quarter of what it did |
| `loss_20`, `loss_50` | loses that percentage of its datagrams, each way |
| `mtu_1280`, `mtu_600` | loses every larger packet |
| `slow_disk` | takes 0.75 to 1.5 s to sync. A machine's drive manages a quarter of its calm syncs |
| `stutter_10`, `stutter_75`, `stutter_90` | is stopped for 0.3 s of every 3, 1.5 of every 2, or 4.5 of every 5 |
| `recurring_` and one of those | has that fault for 3 to 25 s at a time, for 10 minutes. Repair traffic, unfinished records and the writes kept in memory must not grow |

| other row | fault | limits |
| --- | --- | --- |
| `overload_3`, `overload_10` | 15 s of 3 or 10 times the most requests a second that the network completed under a rising load | it still completes 80% of that peak, and from the fourth second 95% of the searches that it admits |
| `line_overload_3`, `line_overload_10` | the same, where the machines' lines fill before their processors | the same |
| `short_buffers_3` | the same, on lines that queue for 40 ms at most | the same |
| `starved_2`, `starved_10` | the same, on 16 machines that bear only so many datagrams, some half as many as others | the same |
| `publish_flood` | 20 s of ten times the most publishes that the network completed. Run it on 360 peers or more, which use hubs | 80% of that peak, and no holder is suspended |
| `overloaded_` and a slow row | the fault begins during 25 s of 3 times that peak, and outlasts them | the victim is suspended within 10 s |
| `one_full_machine` | one machine has only twice the line and the processor that it used when calm | full service, at its own peers too |
| `partition_tenth`, `partition_half` | that share of the machines is cut off for 40 s | a third more processor work than when calm |
| `audited_partition` | a tenth of the machines is cut off for 25 s, and its peers audit an image each second | every audit ends by its deadline, none is `busy` 30 s after the heal, and every range has four copies after 60 s |
| `two_machines_lost` | they die for good | over the next minute, full service and twice the calm search p99. Then no peer has twice the mean's reads or bytes |
| `lost_and_capped` | two machines die for good, and a third's line is capped at the same moment | a publish p99 of 5 s from the start, full service once the line is noticed, and twice the calm search p99. After a minute every lost copy is replaced, and no peer has twice the mean's bytes |
| `sleepers` | four of seven peers stop, 5 s apart | full service at the other three from 5 s after the last |

After overload or a partition, service must be back within 5 s, and calm traffic within 30 s. In every row a complete search must
have its image on top, the only failure is `busy`, and one posting of each acknowledged publish must be in three stores.

The peers share 12 machines, 20 ms of round trip apart. Each machine has a line with a queue of 500 ms each way, a drive, and a
processor that sends or receives 36,000 datagrams a second. That is the only work that takes time, so a refusal is free.
A peer's whole memory is not measured. The vocabulary is frozen at about 5 words a peer, and at least 256. Every 60 peers get 5 searches and 2
publishes of 300 descriptors a second, and a small network 20 and 4.

`bench/slow_peers.py` runs most of these rows on real peers, with `mosaic load` checking every answer. It needs root. For a slow
fault, 30 s of calm and 30 s of the fault take turns four times, with other victims each time, so a row takes five minutes. On a shared machine,
run it under `chrt -r 1`, or other work will set the p99. `MOSAIC_PROGRAM` names another version to measure.

```sh
PYTHONPATH=scripts:tests python3 bench/slow_peers.py --peers 12 capped loss_50 partition_half
```
