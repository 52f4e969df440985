# Three stress rows passed only by their seed

**Found by** `TwelvePeers.ThreeTimesCapacity`, `TwelvePeers.TenTimesWhatTheLinesCarry` and `Teams.TwoMachinesAreLostAndAThirdIsCapped`, which pass at 96fc6b6 and failed at d227861.
We suspected the larger statements and the floor's epochs. But the calm's datagrams were the same within 1%, and 96fc6b6 fails the first two rows on other seeds. The rules at fault are the same in both.

| `mosaic-stress`, seeds 1 to 6 | 96fc6b6 | d227861 | fixed |
| --- | --- | --- | --- |
| `overload_3 --seconds 8`: seconds until service is back, at most 5 | 0.8, **14.8**, 1.0, 1.1, 1.3, **5.8** | **14.8**, **24.1**, 1.3, 0.9, **32.2**, 3.9 | 0.8, 0.6, **33.1**, 0.6, 1.6, 3.2 |
| `line_overload_10`: % of the peak goodput, at least 80 | 93, **73**, **75**, 83, 93, 93 | **79.8**, **72**, 110, 89, 84, 81 | 93, 99, 105, 93, 94, 93 (without the wait for slight queues) |
| `lost_and_capped --peers 120 --machines 40`: ranges short of a copy | 0 in all | **26**, then 0 in five | 0 (seed 1) |

## A slight queue refused a search

Long after the flood, the usual load made a queue of 10 to 14 ms more than searches bear, by chance. The door drew lots and refused one search, which the row counts as no service.

**Fix.** A search that loses the draw at an excess under 30 ms waits up to 0.2 s for the queue to pass, unless another was refused in the last 3 s. So floods are still refused at once.
With the other two fixes alone, five seeds of eight failed.

**What is left.** A publish can lose its own draw in the same way, and a queue may outlast the wait. Seed 3 still fails, and was not traced.

## A flood's first 0.2 s cost 3 s

Before any queue showed, 12 peers let in 144 searches, of which 92 missed their deadline. Service was steady only from the fourth second.

| we tried | what happened |
| --- | --- |
| count the age of running searches as a queue | It shrank a second wave after 1 s, but the first had filled the lines: 69 and 75% in two variants. Dropped |
| limit every surge | Not run. A harmless burst of 100 searches must get in, and looks the same at first |
| limit a surge for 30 s after queues have slowed a search by 0.5 s | 85 got in during the first half second, and 7 of them failed. The mean rose from 86 to 96%. Kept |

**What is left.** This helps a flood that comes back, as the row's does 10 s after it has found the peak. The first flood after a long calm costs as much as before.
For those 30 s a harmless burst also runs only about five searches at once at first, and what finds no room in 0.2 s is `busy`.
The same row among 120 peers is [still open](K15-slow-return-after-full-lines.md). It met its limits at d227861, and now keeps 64% and is back after 5.6 s. We ran one seed, which cannot tell a cost from another draw.

## False reports made a mass outage

Six peers were lost. Four healthy ones were reported gone at one moment, presumably by a capped peer, and all denied it within 0.9 s. They still counted for 90 s, and ten of 120 are a mass outage, so repairs waited 45 to 75 s.
Our first guess was that the capped peers themselves were counted. Nobody had reported them.

**Fix.** A peer that is back within 5 s no longer counts. Later returns still do, or the outage would end while a partition heals, and the last to be heard would be replaced.

## Tests

`AdmissionTest.ASlightQueueThatPassesRefusesNothing`, `AdmissionTest.ASurgeIsHeldBackForAWhileAfterAnOverload` and `Directory.DeathsThatAreDeniedAtOnceMakeNoMassOutage`. The rows are unchanged.

Each reading of a peer's clock costs a simulated microsecond, so a trace that prints the congestion draws the run anew. Ours made the first failure vanish.

## Later

At ffe5ac53, `overload_3 --peers 12 --seconds 8` passed seeds 1 to 12, and service was back within 1.7 s. The seeds now draw other runs, so that does not explain seed 3's failure.
