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
