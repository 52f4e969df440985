# Five voters beside a large machine

## The problem

About one uneven seed in a hundred failed on progress, and any change to the peers drew other ones. We traced eight: 6001015, 6001131, 6001222 and 6001313, and four of the first 119 with `--only-slowness`, an option made for this.

Seven had the same network. One machine ran many peers, three others ran one each, and the large one was slow. It had four of seven votes, so every lease and every epoch needed its answer.
Where its line dropped datagrams of a proposal's size, or its syncs took seconds, its holder was never suspended. Where it stuttered or lost datagrams, it was, and the sound holders then lost their leases.
Switching that machine off stopped the network too, though three copies of everything were up.

## The trade

If the three can decide without the large machine, it cannot decide without them. No weighting of votes gets round that.

| a server and three lone peers | seven voters | five, two of them on the server |
| --- | --- | --- |
| the server is off, lost or slow | stops | goes on |
| all three others fail within seconds | searches go on, and writes wait | stops |
| any three peers crash at once | goes on | may stop |
| a power cut everywhere, which one peer does not survive | goes on | may need `recover` |

We chose five, since one machine fails more often than three at once, and the [floor](floor.md) stops a lone server's writes anyway.

| variant | result |
| --- | --- |
| seven | 4 of 119 seeds fail |
| five wherever that spares every machine, as with two peers on one small machine and one on another | 1 of 119. But three tests failed, in which a server must go on after two other machines, or is upgraded while one is off, or has `--allow-one-machine`. [The diff](experiments/five_voters_on_three_machines.diff) is kept. |
| **five only on four machines, and only with a floor** | 1 of 119, and the four seeds above pass. Those have drawn other faults, so `LargeMachine.*` is the better evidence. |
| five only once the large machine is found slow | Not built. That epoch needs its vote. |

The seed that is left has [a thin line](bugs/thin-line-is-suspended-late.md).

## Two seeds that pay the price

Repairs never ended in the seeds 7012165 and 7015763 of `--wide --uneven`, at `cd1d786`. In both, three peers die for good at once: two lone ones, and one of the server's.
That is three of some ranges' five voters, so those need `recover`. It is the trade's third row, and `KnownStops.TwoOfThreeLonePeersFailTogetherWithOneOfTheServers` shows it.
The simulator still asks for three deaths, so such seeds go on failing.

Weights could spare this case, though not that of all three lone peers. With two votes for each of those and one for each of five peers on the server, six of eleven decide.
That needs eight voters, and new proofs of the quorums after restarts. It was not built.

## Congested judges

With the second variant, seed 6001015 failed in another way. A machine with three votes lost 27% of its datagrams, and all four sound peers then took themselves for congested.
A congested holder judged nobody, so three of its four peers still served after 19 s, with up to 16 strikes each and none among the sound.

Congestion now counts as one strike between two judges, which raises the bar from 2 to 5 for a line, and from 3 to 9 for batches. That seed no longer draws the fault, so only rows of `verdict_test.cpp` show the rule.
We feared [the collapse](suspension.md#what-went-wrong) for which the old rule was made. Four rows of overload kept their limits on three seeds each, and `line_overload_10` on 120 peers had 138% of its peak goodput for 137%, and 99 epochs for 79.

## Rows that passed narrowly

| figure and limit | before | after |
| --- | --- | --- |
| `stutter_90` on 6 peers: datagrams over calm, 1.2 | 1.07 to 1.19 on 12 seeds | 1.03 to 1.16 |
| `stutter_90` on 120: search p99 over calm, 1.5 | 1.17 to 1.39 on 4 | nothing was changed for it |
| `lost_and_capped` on 20 machines: the same, 2 | 1.59 to 1.88 on 4 | the same |

Two kinds of calls bought nothing in the first. Six peers looked for a seventh voter after each epoch, and every first holder had three others seek the stuttering peer, whose vote was not at stake.
In the other two, the p99 is that of searches which ask a second holder in the fault's first seconds, before any lease can end.
