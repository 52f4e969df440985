# 1,000 real peers on one machine

`bench/many_peers.py`: 16 machine labels, 3,000 synthetic images, and each peer's share of the full-size load (85 searches and
35 publishes a second in all). Every answer was checked. One run each.

| | first run, 32 quiet cores | later version, 8 shared cores |
| --- | --- | --- |
| all ready after | 7.1 s | 7.8 s |
| an idle peer's second: wake-ups, datagrams, CPU | 20, 31, 2.2 ms | 13, 16, 1.3 ms |
| search p50, p99; all complete | 10 ms, 37 ms | 28 ms, 200 ms |
| publish p50, p99; all complete | 3.3 s, 8.9 s | 3.0 s, 7.8 s |
| a peer's second under that load: datagrams, CPU | 170, 15.7 ms | 83, 5.8 ms |
| a search at ten times the rate, idle cost included: datagrams, CPU | 191, 13 ms | 201, 12 ms |
| most private memory | 51 MiB | 8 MiB |
| busiest peer over the mean: postings, lookups in the first 8 s of searching | 3.8, 17.5 | 2.3, 20.2 |

- Gossip is one of the idle datagrams, by the simulator's count. Sixty idle peers take 8% of a core.
- Batching by peer flatters small networks: a search sends about 5 messages among 16 peers and 66 among 1,000.
- Publish p99 misses its target of 5 s, and not for want of CPU. Holders gather writes for up to 500 ms at this size, and a publish
  waits for several such steps in a row.
- The balance of lookups was measured before any word had split for traffic, so it shows the skew of the load and not where it settles.

## 1,920 peers, with teams and patient writes

`bench/many_peers.py --peers 1920 --images-each 2 --seconds 12` on a quiet 32-core machine. The two commits ran in turn, and
all three runs of each are shown. They differ in much besides [teams](teams.md) and [patient writes](wide-writes.md).

| | `2569852` | `23dd4bf` |
| --- | --- | --- |
| idle, 20 s after the preload: datagrams a second | 14.9, 15.3, 34.6 | 9.9, 8.7, 8.2 |
| their share of the load: search p99, ms | 20.8, 30.4, 23.2 | 14.2, 16.7, 17.5 |
| search p99.9, ms | 103, 89, 75 | 86, 110, 90 |
| publish p99, s | 2.4, 2.4, 2.4 | 1.4, 1.5, 1.7 |
| CPU for a peer's second, ms | 7.9, 8.9, 6.0 | 5.2, 4.8, 5.0 |
| ten times the searches: p50, ms | 156, 235, 409 | **486, 610, 651** |
| p99, ms | 340, 644, 844 | **758, 854, 941** |
| their share again: complete | 100%, 84.9%, 100% | 100% in all |
| search p99, ms | 43, 1,420, 51 | 15.9, 13.3, 14.7 |
| publish p99, s | 6.6, 8.2, 8.4 | 1.4, 1.5, 1.3 |
| CPU for a peer's second, ms | 11.4, 11.9, 12.0 | 4.8, 4.8, 4.7 |
| datagrams for a peer's second | 127, 124, 143 | 50, 49, 50 |
| busiest peer over the mean: CPU | 3.0, 4.2, 2.7 | 2.9, 3.0, 3.5 |
| lookups | 8.7, 35.2, 5.3 | 5.6, 4.6, 8.2 |
| postings | 2.4, 2.2, 2.8 | 2.0, 2.1, 2.0 |

- The burst itself is slower than before, at no more CPU for each search. It takes the machine to about its limit, and we did
  not find the cause. An untested guess: hot words now split about 10 s sooner, so their copying falls inside the burst.
- Balance misses its target of 2 in runs this short and with so few images.
- In the third old run the first word had not retired 20 s after the preload.

## 6,000 simulated peers

`network_scale 6000`, one run, shortly before `23dd4bf`. Computing takes no time there, so it shows traffic and cannot show
an overload.

| | seconds | a peer's second: datagrams | KB | epochs |
| --- | --- | --- | --- | --- |
| all start, knocking at one peer | 20 | 23 | 28 | 0 |
| founding, until all are ready | 9 | 115 | 135 | 0 |
| idle | 20 | 7.9 | 1.3 | 0 |
| two machines lost, until repaired; the slowest write took 3.9 s | 16 | 33 | 28 | 3,589 |
| a tenth joins, until ready | 2 | 51 | 54 | 0 |
| afterwards; 188 of the 600 were given ranges | 90 | 13 | 5.6 | 4,309 |
| a third cut off | 20 | 138 | 122 | 38,434 |
| the first second after the heal | 1 | 488 | 623 | 0 |

We stopped the run there, so it does not show a recovery. The last two rows are the danger. Among 600 peers they were 31 and 81 KB: every change is news for every peer, so a fault that
touches a share of the network costs each peer in proportion to the network's size.

60,000 whole peers do not fit the simulator. Dealing their 131,072 ranges takes the founder 0.36 s (`network_scale deal 60000`).
It used to serialize every member's configurations beforehand, about 440 MB by our estimate, and now builds each as it is sent.

## One core or two, on separate machines

`machine_floor` sends what Mosaic would, with no work behind it: 60 processes on each machine chatter, and five times a
second one asks many others and waits for the last. The machines are virtual, their traffic passes through tunnels on
their own cores, and their speeds differ by up to two times. One run each.

| machines, cores | asked at once | bare datagrams: p50, p99 in ms | a sync: p50, p99 | Mosaic's search: p50, p99 |
| --- | --- | --- | --- | --- |
| 10, one (`ccee761`) | | not measured | | 51, 308 |
| 8, two (`09ed6c0`) | 80 | 4.2, 8.6 | 1.7, 5.1 | 6.8, 17.9 |
| 90, two (`629e048`) | 100 | 10.0, 47.9, beside the idle peers | 1.8, 14.5 | 16.7, 60.8; a later run 21.7, 94.7; searches alone 14.1, 34.6 |

We chose two cores: 90 machines were 40 to 48% busy, so one core would have had no slack. At that size bare datagrams alone
take nearly the 50 ms that a search is allowed. A search waits for the slowest of a hundred machines, and some are always
short of their host's time.

We did not go on to 1,000 machines. The step before it had [collapsed](overload-collapse.md) under a partition, still missed
its p99 and its balance, and showed a cost that grows with the network.

## Losing machines

Two of ten machines lost power under load (`43d9770`). Nothing was lost and ranges were whole in about 12 s, but for 8 s the
others were saturated: search p99 1.4 s, publishes up to 9.1 s. That led to the cheaper repairs in [teams](teams.md).

## A million images on eleven machines

44 peers took 956,000 synthetic images at 680 a second, and then stalled at about 20 GB for each machine's 8 GiB of memory,
with the fullest peer at 1.44 times the mean. [The disks were full](calm-balance.md#the-load-that-stalled-at-956000-images), as we found
later. Straight afterwards, while merges and splits ran and most data was
[not cached](cold-reads.md), 87% of searches were complete, with a p99 of 1.2 s.

## Version 0.5.0 in turn with `96fc6b6`

Among 1,440 peers, `d3379c9e` had a search p99 of 9.3, 8.5 and 8.8 ms, against 20.6, 20.1 and 32.8. An earlier comparison, of `89fb1d5b`, gave 10.2, 9.3 and a starved 27.0, against 25.0, 30.4 and 33.1.
Its ratio of 0.34 owed more to a slow baseline than we thought. Between the two builds a peer's second fell from 4.0 to 3.6 ms and from 46 to 43 datagrams, though on different computers.
