# Founding across regions is slow (open)

6,003 peers without labels, on 23 machines at three sites 150 ms apart, were all ready after 188 to 191 s. Without the delay it took 15 s. That is one run, and its logs were not kept.

It does not show on one computer:

| try | result |
| --- | --- |
| as many simulated peers, machines and sites, which start over 5 s and all join through the founder | ready after 22 s |
| the same, where each machine joins through its first peer: `lost_machine --machines 23 --peers-on-each 261 --apart-ms 150 --seconds 0`, which takes half an hour and 8 GB | 31 s |
| the founder's dealing of 6,003 peers, with seven mixes of areas | under 0.1 s of CPU |

So our first guess was wrong, that the peers' changes of region wait for the gossip's budget. The simulator has no knocks, no members' keys and no cost of computing.
To show it, give `bench/machines` hosts that are that far apart, with the step `found`, and keep the founder's log. No test plays it.
