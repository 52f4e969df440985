# Using a large machine's cores

## The problem

One thread did all of a peer's search work. A peer that was asked alone stopped at about 1,500 searches a second with five
cores idle beside it. Its profile was half lookups, and a third preparing the query and comparing candidates with it.
[Traces](search-tail.md) of 16 peers also showed the slowest searches queueing for that thread.

## Options

| design | what stays on the peer's thread | why not |
| --- | --- | --- |
| several event loops | | every rule of replication assumes one thread |
| fork and join inside a message's lookups | a third of the lookups, and the wait for the slowest helper | by the profile at most 1.9 times the rate, and a message of 20 lookups is over before helpers wake. Planned first, not built |
| lookups over immutable segments only | the tails, and the sets of superseded rows | splits every lookup in two. Not built |
| **whole jobs handed over, with the lists lent under a lock** | HTTP, sockets, votes, leases and fates | |

A job is preparing a query, the lookups of one message, one comparison, or the draft of a publish. Lookups take a shared lock
for eight at a time, so a write waits about 80 µs at most, unless the reader loses its core meanwhile.

## What a later answer must not miss

The lease was checked after a read, which was enough while nothing could happen between the two. Now:

| what can happen meanwhile | rule |
| --- | --- |
| A range that was half filled during the read is whole by the check. | Work is handed over only for keys that the peer can answer at the start as well. |
| The range is dropped, or loses a run to damage, and is filled again. | The store counts losses, and repeats the lookups itself if the count has moved. |
| A damaged run is read, and merged away before the peer's thread looks. | The reader itself checks for damage, and the lookups are repeated. |
| A posting is superseded by one that has no cell yet. | The same. |

In the simulator a job runs at one moment and is reported at a later one, up to 200 ms apart, in a third of the random runs.

## When to hand over

By the thread's processor time over the recent past. Wall time would call a peer busy that is only waiting for a
shared core, which is when more threads do harm.

We expected every hand-over to help the tail while cores are idle. **It does not.** 16 peers on a 32-core virtual machine,
1,300 searches and 520 publishes a second, four networks taking turns six times for 2 s, geometric means:

| hand over when busy for | p50, ms | p99, ms | CPU a request, ms |
| --- | --- | --- | --- |
| never | 2.65 | 10.1 | 4.44 |
| 50% | 2.94 | 9.7 | 4.56 |
| 30% | 3.30 | 12.4 | 4.89 |
| always | 3.49 | 11.8 | 5.17 |

A job is 100 to 300 µs, and waking a halted virtual core twice costs about as much as the queue that it avoids. At 2,800
searches a second and more, that machine had no idle cores left, and helpers were no gain either. So we set the threshold to 70%.
A trace then showed helpers, woken for a burst, preempting the very thread that they were to relieve. The busy share now has a
half-life of 20 ms instead of 3 to 5, and helpers no longer ask for short time slices. Spare cores raise the rate at which
one peer saturates, and do nothing below it.

## Results

Searches alone on four peers, 6,000 images, the same machine, one run of 2 s each, with the threshold still at 50%:

| offered | one thread: complete, p99 | with spare cores |
| --- | --- | --- |
| 3,000/s | 100%, 35 ms | 100%, 17 ms |
| 4,500/s | 84%, 146 ms | 100%, 30 ms |
| 6,500/s | 53%, 202 ms | 97%, 31 ms |

A search then takes 1.5 ms of CPU instead of 1.1. Two thirds of it is on the helpers, so three times the rate is the limit.

As built, `bench/one_peer.py` on six cores that the generator and other jobs shared, two runs each:

| | peak of one peer, searches a second |
| --- | --- |
| `2569852` | 1,008, 1,210 |
| `--max-cores 1` | 1,210, 840 |
| default | 3,010, 1,742 |
