# The load generator

**Problem.** The number that matters is the p99 wait for complete, right answers. A generator can flatter it in four
ways: by waiting for answers before sending, by leaving refusals out, by averaging percentiles of machines, and by not
looking at the answers.

| risk | what we do | how we know it works |
| --- | --- | --- |
| a stall holds back the requests that would have shown it | an open loop, timed from when each request was due | a stand-in peer that stalls once for 0.5 s gives a p99 over 400 ms |
| refusing the slow 2% improves p99 | a second p99 counts partial, busy and lost requests as endless; `make bench` prints that one | unit test |
| percentiles do not add up | reports carry histograms with 64 buckets a doubling | unit test |
| a check that cannot fail | the stand-in breaks six promises or rules, one at a time | each fails the run, and the faultless one passes |

## Checking without a shared history

A general checker would collect every machine's history and search it for an order, which needs synchronised clocks and
grows with the run. Instead each image has one writer: preloaded images are never removed, and each thread publishes and
removes only numbers of its own, one write at a time. Then the thread's own clock says what a search must show, and
reports merge by adding. Requests still go to random peers. What this cannot see is two clients racing on one image;
that is left to the simulator.

A write answered `busy` leaves the image unknown until the next acknowledged write. A write with no answer may still be
queued at the peer and override anything, so its image is never judged again.

A search for a random own image comes seconds after its publish, when any index has caught up. So half of those searches
are held back, and sent the moment that an acknowledgement arrives.

## Cost per search and per publish

A peer has one CPU counter. Splitting it by timing handlers would miss the kernel, the wake-ups and the background work
that a publish causes later, so the generator names a cost only for a run of one kind, and `make bench` makes three runs.
These costs depend on the rate and on the machine's load, as idle work and wake-ups are shared among fewer or more
requests: a publish cost 10 ms of CPU at 165 a second on 12 peers, and 25 ms at 40 a second on 16.

The generator itself spent 0.26 ms of CPU a search, about 45% of it on making the query and 20% in the kernel. Asked for
20,000 a second on a machine with no core to spare, it fell 2.8 s behind, and said so: that is why every summary
has its own lateness.

## Clusters

`cluster down` could signal the pids in `cluster.json` after checking them. But the interface invites users to
restart a peer by its `command`, which gives it a pid that the file lacks. Searching `/proc` for the data folder solves
that and reused pids at once.

On 1,000 machines nothing may depend on a founder printing an invite and someone carrying it around. The network's
secret, the token and the publisher key are all derived from one shared file, and the contacts are the first hosts.

Founding 6 peers usually took 0.15 s, but 8 s in 7 of 40 tries: a peer that first met another newcomer was counted late.
Naming only the founder in the first invite hid it (the slowest of 40 took 0.28 s), but 60,000 peers cannot all knock at
one. Once gossip merged such islands by itself we took that out again: the slowest of 40 now takes 0.37 s, and 250
peers take 2.8 s.

The test with 10,000 images once saw only 3 splits on two cores, and we blamed a starved worker. Wrong: a new network's
first word had begun to split up to 64 ways, and on a free machine one split made room for everything. The test now sets
the limit, so that words keep splitting throughout.

## Skipping unchanged files

The network knows an image by its descriptors, so asking it means extracting again, which is nearly all of the cost. A
local list of published files alone would go wrong after a removal, or on another network. So the local cache only maps
an unchanged file to its id, and the catalogue must confirm the very listing.

## Manifests

Of 46 rewrites of a sample manifest as spreadsheets and people save them, one ordinary form failed: file names with
decomposed accents, as from a Mac. Names are now compared in composed form. The separator is not guessed from counts:
it is the one that makes a row of known headings appear, which also skips title rows.

## The generator in 0.7.0

### The images

Synthetic image *n* depends only on `--seed` and *n*, so give every command the same `--images` and `--seed`. It has 300
descriptors in clusters, of which a third are new every `--images-per-era` images. Eight hot clusters have 5% of the
postings and 40% of the descriptors of edited and unrelated queries. A fifth of the images repeat a texture.
With `--sharing 0.15`, 15% of them and of the unrelated queries carry one of two common parts of 50 descriptors. Bare images that share so much are copies by the verdict, so those count as false alarms.

A **copy set** is a folder with a collection and edited copies of its images, light edits in `easy` and heavy ones in `hard`.
`--copy-set DIR` takes the preload and the copies from its files `collection`, `easy` and `hard`. Each holds the number of images *n* as an int32, then
*n* int32 descriptor counts, *n* int32 positions of the original in `collection`, and then the descriptors as bytes.
The part of the collection beyond `--images` supplies the unrelated queries. Images published during a run are synthetic.

| share of searches | query |
| --- | --- |
| 25% | matches nothing |
| 35%, 25% | an easy or a hard copy of a preloaded image, by Zipf popularity (`--zipf`). Synthetic edits are never repeated |
| 5% | a preloaded image itself |
| 10% | an image that the run published or removed, as it is or with one descriptor changed. Half of these follow an acknowledgement at once |

A tenth of the publishes try to bring back a removed image. `--hot-change S` moves the hot clusters and the popular
images every S seconds.

### What is a wrong answer

- An acknowledged image is not top for itself, or for itself with one descriptor changed, in a complete answer.
- The famous picture is not top for an edit of it, in a complete answer.
- An image is returned after its removal was acknowledged.
- An answer contradicts itself: its words do not add up, failed lookups are not marked partial, or another image scores 1.
- A publish returns another id, a removal miscounts, or the status is neither 200 nor 503 with `Retry-After`.

A search that overlaps a write of the image, or follows one that was not acknowledged, may show either state. With
`--verify`, the run ends by verifying everything that it published or removed.

### The figures

| figure | meaning |
| --- | --- |
| p50, p99, p99.9 | of complete and partial answers, from the time at which the request was due |
| p99 if only complete answers count (`p99_complete_ms`) | a partial, busy or unanswered request counts as an endless wait. A dash or `null` means over 1% did |
| recall@1 | the share of answered copies whose original was top. **Hard recall** is that of the hard copies. In the open loop popular images weigh more, so use `load recall` for a real copy set |
| false alarms | the share of unrelated queries with an `identical` or `copy` result |
| cost per search, publish or request | all the peers' CPU, datagrams and bytes during the run, idle and background work included, over the answered requests. Run one kind alone for its cost, and all rates at 0 for the idle cost |
| records read by a search | all that the peers read for searches, over the answered ones. It includes those that a probe's sample dismissed |
| busiest over mean | CPU and lookups during the run, and postings at its end |
| generator sent late | if this is not small beside the waits, add `--threads` or give the generator a core. One core sends about 3,500 requests a second |

A peer that died, restarted or joined during the run is left out of the costs, and counted as unmeasured. `--json` also
has the timeline, and the sum of every metric over the peers.

`bench/crowds.py` times searches among common parts, beside a famous picture, and during takedowns.

### Several machines

Run one `mosaic load`, or **generator**, on each, with the same `--threads` and its own `--shard I/N`. The rates are each generator's own, and
`--start-at` makes them begin together. `load merge` sums up their reports.

A run saves its report to `--out` every 5 s. On SIGTERM or Ctrl-C it saves it at once, sends no more, waits for the answers
that are still due, and exits with 1. A report that was saved on the way counts requests in flight as not complete, and has
no costs and no list of images. Where the generator shares its cores with many peers, `--spread-readings S` spreads each
reading of their metrics over S seconds.
