# The door

## The problem

A search needs all of its lookups, so shedding 1% of them would make most answers partial. Overload has to be met by refusing whole
searches, before any work. And a refusal is a miss, so a stall of the machine must not cause any. The starting design's measurement
also showed that publishing is what ruins the tail: 25 ms at p99 for searches alone, and 0.2 to 6 s with publishes.

## Options

16 real peers on 8 shared cores, two publishes for every five searches, at three times the peak that each version reached
(`bench/tail.py`). One run each, on a machine with a load of 20 to 60.

| door | searches offered | completed | p50 | p99 | publishes completed |
| --- | --- | --- | --- | --- | --- |
| a limit on running searches, cut while queues stand (`experiments/concurrency_limit.cpp`) | 1,431/s | 508/s | 166 ms | 446 ms | 435/s |
| **a share refused in proportion to the standing queue, publishes first** | 1,788/s | 1,476/s | 63 ms | 163 ms | 258/s |

The limit fell to its floor of four and stayed there, because publishes took whatever searches gave up. Most of the gain is from
putting publishes through the door too, which a limit could also have done. But a limit can never bind at full size, where a peer
runs one search in 12 s. A share can, and a peer learns of the overload from the lookups that it serves.

A publish waits before it is refused, so that a bulk publisher is slowed down instead of being sent errors.

## What went wrong

A simulated test at three times capacity left 7,064 searches partial. It found three faults, and one of its own:

| cause | cure | partial | goodput, of the processors' limit |
| --- | --- | --- | --- |
| | | 7,064 | 72% |
| The mean wait decayed while no replies came, so the worst overload read as calm. Reads with no hedge budget were still sent again after 8 hedge delays | no decay while much is running; at most 64 searches while there is a queue; 300 ms before a resend | 28 | 85% |
| The test started searches ahead of waiting datagrams, which a real peer never does | they wait their turn | 0 | 84% |
| Hedges repeated work at holders that were merely busy | none while searches are being refused | 0 | 92% |

A peer that holds every range sends no lookups and so measured nothing. It now sends one empty read for every eight such searches.

## Results

A quiet 32-core AMD EPYC virtual machine, 16 peers, 10,000 synthetic images and growing, the same mix, runs of 10 s with every answer
checked. Peak was 2,734 searches and 1,105 publishes a second. Two runs where two figures are given.

| at half of peak | target | p99, ms | complete | messages a search, of which hedges |
| --- | --- | --- | --- | --- |
| calm | 10 ms | **11.8, 10.3: missed** | 100% | 6.0, 0.09; 5.8, 0.07 |
| 1% loss | 20 ms, 15% more messages | 10.2, 10.3 | 100% | 5.9, 0.27; 6.1, 0.30 |
| one peer slowed by 200 ms | the same | 8.4, 10.1 | 100% | 5.4, 0.07; 6.4, 0.10 |
| three regions 150 ms apart | 300 ms | 31 | 100% | 5.3, 0.09 |

At three times peak 5,426 and 6,025 searches a second completed, about twice the peak, since publishes gave way (334 and 404 a
second). The rest were refused and none was partial. Admitted searches had a p99 of 257 and 292 ms. In the seconds afterwards
p99 was 34, 30, 9 ms in one run and 70, 8, 6 ms in the other.

The calm runs began just after the preload, while ranges were still moving for load (75 and 87 epochs in 10 s). During the climb,
with fewer moves, 1,519 searches a second had a p99 of 8.4 ms. An earlier version, with about 30,000 images, had 16.7 ms at half
of its peak and 24.7 ms with loss.

## 1,000 peers: wrong twice more

These runs are of 1,000 real peers on 8 shared cores, with searches alone. The results above came before both changes.

| door | offered | complete | partial | busy | p50 | at 85 a second, just after |
| --- | --- | --- | --- | --- | --- | --- |
| as above | 821/s | 99.98% | | | 702 ms | |
| each sample weighs as much as the time since the last | 2,505/s | 48% | 5.1% | 47% | 951 ms | 5.3% partial, p99 1.5 s |
| and refusals begin at 27 ms instead of 80 | 2,497/s | 46% | 0.5% | 53% | 610 ms | all complete, p99 66 ms |

We had chosen a share over a limit for the sake of large networks, and then it did not close there. With a few samples a second, the
mean decayed between them to a fraction of the truth. Next, the lenient threshold for a peer that runs nothing turned out to apply to
every peer of a large network. One run each. Some answers are still partial, and the burst set off about 2,400 epochs in the next
16 s, probably of ranges moving for load.

## The queue before the door

We saturated one peer of three, which holds every range and so runs each search to its end at once. At 3,000 searches a
second, twice its capacity, it answered after up to 3.2 s, then refused nearly everything for 2 s, and began again. The backlog
lay in the accept queue and in unread connections. The empty reads that were meant to show it came back so seldom that the
silence between them counted as calm. Now the server accepts all waiting connections at once, and tells the door how long a
request lay in its socket (`TCP_INFO`). The same run then answered or refused within 0.32 s, at a steady share. One run each.

## Open

At 3,280 searches a second the door refused 0.35% while p99 was only 33 ms, so it is the door that sets the peak. We tried a threshold
of 20 ms instead of 12, twice each on a busy machine. Under overload it gave a p50 of 74 and 76 ms against 52 and 85, and near the peak
the noise hid any difference. It stays at 12 until a quiet machine decides.
