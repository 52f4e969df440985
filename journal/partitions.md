# What a partition costs

The rules are [below](#partitions).

## The problem, and how we knew

A partition should add at most a third to the CPU, and traffic should be calm 30 s after it. On 120 real peers a tenth cost 1.34 and
a half 1.92, and on 40 machines a tenth that was cut off for 20 s had 590 MB copied. We blamed repeated surveys and proposals that
bypass the retry account. Counting the simulator's datagrams by method and second showed that those were the smaller part.

| in a half partition of 120 peers, at 9,000 units of work a second when calm | extra work |
| --- | --- |
| seconds 3 to 12: 575 epochs that suspend holders and unseat voters, and 11 MB of third copies | 137,000, of which about 50,000 were surveys on the side without a quorum |
| seconds 18 to 33: every lost holder is replaced, and its ranges are scattered | about 280,000 |
| afterwards: 1,230 heartbeats a second instead of 350, since the teams are broken up | for minutes |

## What each change gains

`mosaic-stress partition_tenth partition_half --peers 120`, seed 1 unless there is a range. The changes are cumulative. Between the
second and the third row, pairs of holders began to share one heartbeat, which lowered the calm and so raised every ratio.

| | a tenth: work, copied, calm after | half: work, calm after |
| --- | --- | --- |
| before | 1.25, 14.5 MB, never within 30 s | 2.43, never |
| a mass outage waits three times as long to replace, and nobody surveys without a quorum | 0.98, 3.7 MB, 15 s | 1.24 to 1.36, never |
| holders that were cut off together return together, and the newcomer retires | | 1.33 to 1.52, 13 to 14 s |
| in a mass outage, votes move only where none is to spare | | 1.18 to **1.37**, 13 to 15 s |

The last two rows are of two and three seeds. Among 12 peers, half cost 1.37 before. On 39 real machines, with the second row alone, a tenth cut off
for 25 s added 15% to the CPU.

On 120 real peers a tenth now costs 0.95 of the calm CPU and copies nothing, and 20 s later the datagrams are 1.04 of calm (one run of `bench/slow_peers.py`).

The price is that a network of up to about a dozen machines, which loses one for good, has three copies of those ranges for 45 to 75 s
instead of 15 to 25. A range with fewer than three is still filled at once.

## What we rejected

| option | why |
| --- | --- |
| Pay for repeated surveys from the retry account | Failing lookups empty the same purse, so the repair that would end their failures would wait behind them. A holder already knows from its heartbeats whom it can reach. We did not build it. |
| Hold still for a minute while the network is split, since no epoch brings publishes back then ([the patch](experiments/hold_still.diff)) | It changed nothing: 345 epochs in the first 3 s, against 343. A holder took a range without a quorum for the sign, and the holders that can act seldom have one. From there, a half partition looks just like three crashes, through which service must go on. |
| Sample random peers to tell a half from a third | Losing one of three regions must not stop anything. By arithmetic, telling the two apart takes about 150 questions for each peer. |
| Never unseat voters in a mass outage | It would probably meet the limit on every seed, but a range that has lost three voters would stop at the next crash. |

## What real peers pay besides

The simulator charges only for datagrams, and half of 120 real peers cut off cost 1.82 times the calm CPU. We suspected the syncs of votes and the timers
of waiting requests. `perf` cleared the syncs: their thread does less than in the calm, since nothing is published.

The timers were guilty. A search that found the retry account empty chose holders for all its open lookups anew every 20 ms, until its deadline.
Now it waits up to half as long as it has run, and at most 320 ms. Overdue writes also share one wake-up instead of having one each.

| `bench/slow_peers.py --peers 120 partition_half`, on two cores | before | after both |
| --- | --- | --- |
| CPU over calm, under `perf`, one run each | 1.42 | 1.22 |
| samples a second in `LatencyModel::expected`, of about 450 in all | 14.0 | 3.5 |
| CPU over calm, without `perf` | 1.82, on an older version and busy cores | 1.31 and 1.23 |

## What is left

A half partition of 120 peers is at the limit: the simulator misses it on some seeds, and real peers have little margin. The first 12 s cost about twice
the calm, for one epoch in each range that has a quorum, and the third copies.

## The rules in 0.7.0

### Partitions

On the small side of a partition, a holder that hears no majority of a range's voters sends them nothing but heartbeats.
The large side suspends the holders that it has lost. Once more than four peers, and more than one in fourteen, have gone within 90 s, that is a
**mass outage**, and silent peers are replaced after 45 to 55 s instead of 15 to 25. So a partition that ends sooner copies
only the ranges that had fewer than three holders left, and their former holders return together afterwards. No range moves for balance meanwhile. The outage ends 20 s after the peers are back, or else after those 90 s. A peer that denies its death within 5 s does not count, since one on a bad line reports healthy ones.
[The journal](partitions.md) has the figures.
