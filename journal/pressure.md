# A late network does less work

The rules are in [docs/routing.md](../docs/routing.md#overload). They replace the thresholds of [the door](door.md).

## The problem, and how we knew

Real peers ran on 32 quiet cores at their share of the full load, before this change. "Prototype" is 96fc6b6 with the new reads.

| peers | build | searches complete, two spells of 30 s | publishes acknowledged |
| --- | --- | --- | --- |
| 3,000 | 96fc6b6 | 100%, then 81% | 100%, then 0% |
| 3,000 | prototype | 100% | 100% |
| 4,800 | prototype | 88%, then 0% | 46%, then not recorded |

A starved peer sent half as many datagrams again. [The first trial of 60,000 peers](sixty-thousand-peers.md) ended much the same way.
