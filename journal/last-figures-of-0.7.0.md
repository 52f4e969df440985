# The last figures of 0.7.0 on one computer

## The problem

At 9a6368f1, 1,440 peers missed three targets by under a tenth: the search p99, the publish p99 and the CPU. We tried one change for the second, and one for the others.

## What we tried

Each figure is of three runs of `bench/many_peers.py --peers 1440 --seconds 24`, in turn with 0.6.0. The two comparisons ran on different machines, and 0.6.0 shows that the second was slower.

| | target | 9a6368f1 | 0.6.0 beside it | with both changes | 0.6.0 beside that |
| --- | --- | --- | --- | --- | --- |
| search p99, ms | 8 | 8.5 to 8.9 | 20 to 28 | 9.1 to 9.2 | 32 to 57 |
| a peer's CPU, ms a second | 3.0 | 3.2 to 3.3 | 8.4 to 8.9 | 3.4 to 3.6 | 9.6 to 9.8 |
| publish p99, s | 1.0 | 1.08 to 1.10 | 1.73 to 1.74 | **0.98** | 1.74 to 1.78 |
| a peer's datagrams a second | 35 | 33.9 to 34.6 | 99 to 101 | 34.1 to 34.6 | 98 to 101 |

**A hub collects for at most 0.9 s, and not 1 s.** A publish waits for the last of its hubs, which is about one whole turn. We expected half a datagram more in a peer's second, and saw none beyond the noise.
It changes nothing at full size, where a hub collects for 0.35 s.

**The compiler's profile was recorded anew,** since most of `dht` had changed. That once gained 5%, and we hoped that it would meet both other targets. It did not. The CPU went from 37% of 0.6.0's to 36%, which these runs cannot tell from nothing.
We did not time it alone. The second build also has the other changes since, and lacks only ca5751c9.

## What stands in the way

In a profile of such a network, over half of the peers' time was in the kernel, which wakes a peer 26 times a second. No function of ours had over 1% of that time. So only fewer datagrams would help, and half of them are [the lookups](fewer-teams.md).

## Beside the first working version

`make bench` ran 16 peers three times for each, in turn. A small network still waits longer than it did, and we have not traced why. It has half as many words now.

| | 56abf27 | 0.7.0 |
| --- | --- | --- |
| search p50, ms | 2.1, 1.9, 2.2 | **3.0, 2.9, 3.1** |
| search p99, ms | 4.2, 3.8, 4.5 | **5.4, 5.0, 5.6** |
| CPU for a search, ms | 10.3, 8.5, 9.6 | 5.4, 6.1, 6.9 |
| datagrams for a search | 219, 192, 206 | 61, 60, 61 |
| a heavy edit's original comes first | 93 to 94% | 97 to 98% |
| seconds to load 2,000 images | 2.8, 2.8, 2.6 | **6.0, 5.6, 5.8** |
