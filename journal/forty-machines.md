# Forty machines, old and new in turn

## The problem

Suspension, one retry scheme, one look and cheaper messages were each designed in the simulator or on loopback. The collapse that
started them, and the p99 that we care about, show only on separate machines. So we ran 40 machines of 60 peers three times as the work
went on. [Performance](figures-of-96fc6b6.md#separate-machines) has a later set of runs, at `40330c1`.

A network needs a seed to be measured within minutes, and the trainer was only an experiment. It became `mosaic load seed`, so that a seed follows
the peers' own rule when that changes. 0.4.0 got 13,070 words and the new design 951.

## What each stage gave

One run a row. The first two rows share one set of machines, and the others another, on which 0.4.0 was almost twice as slow.

| source | search p50, p99 in ms | a peer's second: CPU in ms, datagrams | idle CPU in ms |
| --- | --- | --- | --- |
| 0.4.0 | 18, 72 | 5.95, 59 | 1.47 |
| `277c80a`: suspension, retries, health, one look; three spells | 19, 75; 17, 58; 21, 91 | 6.97, 60; 6.55, 54; 7.55, 57 | 2.4, with ranges still moving |
| 0.4.0 | 28, 135 | 6.96, 60 | 1.67 |
| `bca17a6`: also patient writes, shared wake-ups, a profile, an even seed, filing | 18, 64 | 5.57, 57 | |
| the same, 30 s with `SCHED_BATCH` and then 30 s without | 18, 60; 17, 72 | 5.26, 54; 5.27, 53 | |
| `2fd4f49`, three foundings | 18, 73; 20, 124; 20, 99 | 5.45, 56; 5.77, 59; 5.54, 56 | 1.3 to 1.5 |

- **The first version cost more CPU than 0.4.0**, with fewer datagrams. A profile of one machine was flat, with one exception: counting the live copies
  for `health` took a tenth of an idle peer's CPU and 4% of a loaded one's. It began again at every change of a route, and some range is always moving. It now
  begins again only for news of a peer, or of a route with fewer than four holders. We did not measure that change alone.
- That machine was 84% busy: 45 points for the peers, of which 17 in the kernel, and 18 for its tunnel. The allocator had 4.
- `SCHED_BATCH` may be worth a sixth of the p99. One pair of spells cannot tell that from the spread, so it is not in the product.
- The p99 differs far more between machines than between versions: one asker had 28 ms in a spell in which all together had 73.

## Where the p99 goes

Our guess was that second looks set the p99, and that one look would halve it. The p50 fell by a quarter, and the p99 by about as much, with a
wider spread than before. We suspect splits and moves that are slow to settle. A word is now a whole team's share, so a hot one
overloads its team until it has split: in the first 40 s of load the busiest peer had 3.4 to 4.0 times the mean lookups, against 1.8 to 2.2 for 0.4.0, and the
p99 was 97, 143 and 158 ms against 126, 166 and 233. The best spells, minutes later and with earlier sources, had 51 to 60 ms. We have not separated the hot teams' share of the tail from the slow hosts'.

Datagrams hardly fell. A search sends about 140 messages in place of 177, but publishes send as many as before, since 200 postings
[lost recall](filing.md).

## Faults

| at `277c80a`, at the healthy machines | publishes acknowledged, p99 | complete searches, p99 | |
| --- | --- | --- | --- |
| one line capped at 5 Mbit/s | 100%, 6.5 s | 100%, 78 ms | all within 5 s from 7 s after the cap |
| one machine loses 30% | 100%, 3.8 s | 100%, 94 ms | |
| one disk at 100 operations a second | 100%, 3.8 s | 100%, 86 ms | |
| a tenth cut off for 20 s of 70 | 98.8%, 4.4 s | 98.8%, 1.4 s | complete again within a second; 590 MB copied |
| three times the load | 86%, 9.9 s | 95%, 1.6 s | 3,160 epochs, and only 2% of searches refused |
| two machines lost | 100%, 3.9 s | 100%, 130 ms | 1.36 GB copied |

Under three times the load, a saturated machine's peers looked slow to their team-mates and were suspended, which added epochs to the overload. The simulator had
not shown that. Since then a congested holder judges nobody, and at `2fd4f49` 99.2% of publishes were acknowledged there, on the other machines. The door still refuses little:
searches wait half a second rather than hear `busy`. Losing two machines then copied 0.4 GB, from a smaller collection.

At `2fd4f49`, one run each, 0.4.0 acknowledged 30% of publishes beside a capped line and 25% at three times the load. The new design acknowledged 100% with a p99 of 6.9 s, and
99.2% with 98.9% of searches complete. In three runs in turn its search p99 was 73, 124 and 99 ms, against 135, 118 and 137.

## The last comparison

Five sets of 40 machines ran at once, which gave five pairs in the time of one. The search p99 in ms, in two spells of 45 s each. 0.4.0 had a seed of 13,693 words.

| first | `40330c1` | 0.4.0 |
| --- | --- | --- |
| 0.4.0 | 51.6, 45.3 | 139.9, 141.4 |
| new | 34.6, 31.7 | 132.5, 110.2 |
| 0.4.0 | 35.3, 31.4 | 104.4, 106.7 |
| new | 35.3, 34.6 | 135.4, 129.7 |
| 0.4.0 | 36.9, 36.1 | 124.2, 124.2 |

The machines were 33 to 39% busy with the new design and 49 to 56% with the old. So a third less CPU came with a p99 of under a third.

## Mistakes

- Twice we checked the images and stopped the peers in one command. The machines that finished first stopped, and the others' checks hung or gave up. So the
  faults at `277c80a` have no check of the images afterwards. The last run has one, in a step of its own.
- Spells that followed the founding in one command began seconds apart on different machines, so two idle spells counted the others' load. They are left out.
- 0.4.0 on the first machines and the new design on the second would have shown no gain, and the reverse a large one. Only runs in turn count.
