# Founding across regions is slow (open)

6,003 peers without labels, on 23 machines at three sites 150 ms apart, were all ready after 188 to 191 s. Without the delay it took 15 s. That is one run, and its logs were not kept.

[A later run](../twenty-four-machines.md#the-fifth-borrowing) of 6,000 peers on such machines took 21 s. Nothing was mended on purpose in between, so the cause is unknown.

It does not show on one computer:

| try | result |
| --- | --- |
| as many simulated peers, machines and sites, which start over 5 s and all join through the founder | ready after 22 s |
| the same, where each machine joins through its first peer: `lost_machine --machines 23 --peers-on-each 261 --apart-ms 150 --seconds 0`, which takes half an hour and 8 GB | 31 s |
| [real peers](../experiments/found_apart.py) with 24 machine labels, on five cores: 600, 600 that lose 3% of their datagrams, and 1,200 | 20, 23 and 29 s. 600 without the delay took 14 |
| the founder's dealing of 6,003 peers, with seven mixes of areas | under 0.1 s of CPU |

So our first guess was wrong, that the peers' changes of region wait for the gossip's budget. Each of those is one run, and none has both the size and the real machines' costs.
To show it, give `bench/machines` hosts that are that far apart, with the step `found`, and keep the founder's log. No test plays it.
