# Five and ten million images

## The problem

We wanted 10 million images on separate machines, and had 125 core-hours and about an hour. The largest collection so far
was a million, where a search had cost 3.8 times what it did at 100,000, and we did not know why. **We reached 5 million**,
and [10 million](#ten-million) in a second run. The figures are among [those of 0.4.0](figures-of-0.4.0.md#large-collections). This page has how we got them.

## Choosing the shape

Ten million images take 2.2 TB, and a machine had 25 GB free. So we needed about 128 machines, and could pay for little more
than one core each. Short trials of 4,000 images, one run each:

| peers | where | the peers' CPU for a publish | datagrams |
| --- | --- | --- | --- |
| 128 | four shared cores | 19 ms | 249 |
| 384 | the same | 37 ms | 388 |
| 96 | four virtual machines of one core | 15 ms, and about 29 for the whole machines | 245 |

A publish sends a message to nearly every first holder, so fewer peers are cheaper. But a first holder sent ten times the
bytes of its three mates, and nothing spreads first holders over machines. A team's is its lowest id, and in the third
trial one machine had 16 of the 24.

| option | verdict |
| --- | --- |
| four peers a machine, so that each has about one first holder | Twice the CPU, and by chance some machines would have three. |
| under 96 peers, where holders take turns | The disks would not hold it. |
| **one peer a machine, with two cores for each first holder** | Chosen: 96 machines of one core and 32 of two. |

To know the first holders beforehand, we [patched](experiments/large_collection.diff) the program to take its place on the ring
from the environment. The same patch lets a file switch off [asking ahead](cold-reads.md#asking-for-a-lookups-pages-together).
The rest was 0.2.0 with `b9c1d0e`. The seed had 4,124 words, from `train_seed` on `load export --images 8000
--images-per-era 100` with a limit of 1,500.

## Loading

| images | in flight | images a second | CPU for each: the peers, the whole machines |
| --- | --- | --- | --- |
| the first 66,000 | 2,560 | about 1,200 | |
| 100,000 to 300,000 | 1,280 | 2,709 | 11.9 ms |
| 300,000 to 396,000 | 1,792 | 1,000 to 2,400 | |
| 450,000 to 970,000 | 1,152 to 1,344 | 3,425 | 12.3, 28 ms |
| 1 to 5 million | about 1,250 | 2,903 | 15.0, 33 ms |
| the last million of those | | 2,646 | 16.7, 35 ms |

Ten million needed over 5,000 a second. Over half of the machines' CPU went outside the peers, mostly to the tunnels
between them, and a third of it was idle, because **every publish waits for the slowest of 128 machines**. One was three times
slower than its neighbours for a while. Taking the generator off another raised the whole network from 2,840 to 3,490 a second.

**Too many publishes in flight cost two thirds of the rate.** With 2,560, the network worked for four seconds and stood still
for four. One or two slow first holders had hundreds of timeouts, and one resent 2,400 datagrams in a second. Our reading,
which we did not test: all the publishes pile up at the slowest, which then forwards about 9 MB at once. Only its total is
limited, to 16 MB. The machine drops some, the budget for resending runs out, and the rest wait for their 6 s timeout. A
window for each holder should cure it. It was not built.

The rate fell by a quarter as the stores grew. At 2.5 million, a fifth of a first holder's thread went to trying each posting
against its list's [filters](cold-reads.md#writes-that-read). Waits for the disk stayed at about 40 a second.

No range moved. The fullest peer had 1.15 times the mean's postings throughout, and at the end the peers counted exactly
6,000,000,000: 300 postings and four copies for each image.

## Why a search had seemed to cost 3.8 times as much

A store puts off merging while it is loaded, and catches up once writes stop. At 5 million that took 70 s and 4,900 s of CPU,
and wrote 680 GB. The generator divides all CPU by the searches that it sent:

| 450 searches a second | CPU a search, ms | signatures | p50, p99 in ms |
| --- | --- | --- | --- |
| 100,000 images, seconds after the load, while hot words split | 13.2 | 156,000 | 9.2, 22 |
| 1 million, at rest | 10.2 | 101,000 | 9.1, 21 |
| 5 million, while catching up | 240 | 338,000 | 31, 78 |
| 5 million, at rest | 26.7 | 101,000 | 14, 33 |
| then, without asking the disk ahead | 32.6 | 100,000 | 23, 53 |
| then with it again | 23.4 | 100,000 | 15, 33 |

So ten times the images cost nothing more while they fit in memory, and the earlier 3.8 was not the price of size. That run
compared only 118,000 signatures, so it was not catching up either. Its traffic suggested moving ranges, and its machines may have
dropped their cache: these page out what has been idle for a minute. We cannot say which.

At 5 million the work is the same, and the rest is the disk. A peer has 8.5 GB for 4 or 8 GiB of memory, and a search read 2.6 MB at
first and 1.3 MB a minute later.

## Recall

The run ended with 1.09 TB on disk, at most 137 MiB of private memory, and 5,006 sampled images found. Hard recall@1 fell from 0.818 to 0.786 to 0.738, of 3,000 queries each. With `exhaustive=true` it was 0.975 at 5 million, of 1,500.
So the index still has the answer, and the loss comes from the default search's budget, which is the same at every size: 80 of
300 descriptors, at half the signatures for each. The exhaustive search cost five times the CPU. That led to the [second look](second-look.md).

## Ten million

The second run had 0.3.0 with the same patch, on 144 machines: 36 first holders of two cores, and 108 of one. It took 215 core-hours.
Two things changed. Only the one-core machines ran generators. And a generator drew its next 500 images from a shared counter, so
a slow one could not fall behind. No request was given up, and the peers counted exactly 10,000,000 images.

| images | in flight | images a second | the peers' CPU for each |
| --- | --- | --- | --- |
| the first million | 1,190 | 3,964 | 12.1 ms |
| 1 to 5 million | 1,190 to 1,520 | 3,221 | 15.4 ms |
| 5 to 9 million | up to 1,500, then under 980 | 2,651 | 17.8 ms |
| the last million | under 980 | 2,348 | 18.9 ms |

- **More in flight did not help**, with or without [flow control](slow-or-dead.md). Going from 1,190 to 1,520 left the rate at 3,300 and doubled the resends.
- At 6.7 million the rate halved for over a minute. One first holder, on a host that kept it waiting, resent 230 datagrams a second and had most of
  the timeouts. We lowered the number in flight, and the rate came back to 2,700. We cannot say whether the host also recovered.
- No epoch was decided in our samples, and the fullest peer ended with 1.13 times the mean's records.
- Catching up on merges took two minutes. Private memory peaked then, at 261 MiB for about 90 million postings.

Searches then went through 36 client-only peers, so that we could try the [second look](second-look.md#at-ten-million-images) without restarting the holders.
Their first 20 s ran on cold caches: p99 163 ms, and 2% `busy`. We had put the new default first and the old second, which
made the new look seven times slower. Repeated in turn on warm caches, it was 1.7 times.

## Mistakes of the first run

- Our first load began before the seed was imported, because `--start-at` does not hold back a preload. The first word split by
  itself, and we started again.
- We killed a load at about 66,000 images and resumed from 60,000. One generator had been further behind, so 37 images were missing
  during the searches at 100,000, and two searches were reported as wrong. Both were that generator's images. Publishing the
  gap made the count exact.
- We first let slow generators catch up by sending more at once. That made the slowest machine slower still.
- `load verify` of 5,000 images, 256 at once, overloaded the cold network for a minute: 8% of its searches were `busy` and
  were repeated. An audit reads a row for every posting at every holder, and does not ask ahead. Five of the generators ran into our
  own time limit and were run again.
