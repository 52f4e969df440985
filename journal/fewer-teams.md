# Asking fewer teams

**Problem.** A search at full size asks about 200 peers, and the machines' budget of datagrams allows 110. Hard recall may not fall by over half a point, and one copy must hide no other.

**No design was shipped.** Two stages meet the count with no loss of recall@1, but break the last condition.

## Method

[`recall_bench`](packing.md) with [a patch](experiments/fewer_teams.diff) ranks a plan's teams by the worth of their lookups, and asks only the best. It has 60,000 peers' words, and bare descriptors.
There were 3,000 hard queries among 50,000 synthetic images, and 494 among 5,960 photographs from ImageNet and 12,040 lookalikes. The standard errors are 0.003 and 0.008, but all rows have the same queries.
Lists are scanned whole, so this is **not the density of 400 million**, where the first stage will find less. Each figure is synthetic, then photographs. Today's plan asks 187 teams there.

| teams | hard recall@1 in one stage | a hard query finds a `copy` there | two stages: recall@1 | their mean teams, under the mix of `mosaic load` |
| --- | --- | --- | --- | --- |
| 32 | 0.741, 0.895 | 0.69, 0.81 | 0.971, 0.972 | 83, 79 |
| 48 | 0.857, 0.927 | 0.80, 0.84 | 0.971, 0.972 | 90, 89 |
| 64 | 0.905, 0.943 | 0.85, 0.86 | 0.971, 0.972 | 99, 99 |
| 80 | 0.932, 0.945 | 0.88, 0.86 | 0.971, 0.972 | 110, 111 |
| 110 | 0.952, 0.960 | 0.90, 0.87 | 0.971, 0.972 | 131, 132 |
| 150 | 0.965, 0.968 | 0.92, 0.88 | 0.971, 0.972 | 160, 160 |
| all | 0.971, 0.972 | | | 187 |

The mean is computed from each kind's measured cost, and takes a search for an image itself to end in the first stage. Easy recall@1 was 1.000 in every row, and false copies did not change.

## The designs

| design | result |
| --- | --- |
| one stage of 110 | loses 1.9 and 1.2 points |
| the same, with 600 lookups weighed, and each datagram filled with all that its team has | gains at most 0.1 on synthetic images. Among 15,000 teams hardly any has a second word of the query: 110 teams got 123 lookups in place of 122 |
| ask the rest only if the first stage finds no `copy` | meets the count from 80 teams down. About 30% of searches take two more rounds |

**What two stages hide.** A heavy edit that is published beside a light one is found only as often as the second column says. With 80 teams that is 3.9 and 2.7 points less than today, and with 48 it is 11 and 4.5.
The same goes for the second picture of a collage. `SearchingManyWords.OneCopyHidesNoOther` forbids it.

**Where two stages are exact.** If a search has `k` identical images or twins, nothing can beat them. That helps only `k=1`.

**What would make them safe** is a link between copies, made when they are published. A publish visits all of its 300 words, more than a search does. Neither that nor a second stage that asks only the descriptors which the first copy leaves unexplained was measured.
