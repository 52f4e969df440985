# Checking searches that rest on clocks, and what came with them

A model that wrote none of the code checked the changes after 7690c5c: proofs, votes by region, pipelined fills, the new liveness, levels, and the fixes around `recover`.

## Could the check of frozen clocks fail?

`check regions` was written before searches rested on leases, and had only ever passed. I built the program with one rule of proofs broken at a time, and ran one fault on 24 real peers, at 073ab643.

| mutation | fault | wrong answers |
| --- | --- | --- |
| `near-clocks-prove` | `freeze_region` | 26 |
| the same with `peers-count-as-machines` | `freeze_machines` | 6 |
| `every-lease-passes` | both of those | **none** |
| `every-lease-passes` | `freeze_in_a_partition`, new | 48 |
| `recheck-asks-no-voters` | `freeze_in_a_partition` | 82 |

The counts are violations, and one answer can break two checks.

So the check could not see the central rule go. Its machines thaw while cut off, no search finds enough clocks, and no lease is ever compared with a time. It tested only who is counted.

| way to reach the comparison | verdict |
| --- | --- |
| Heal, and then thaw | Not built. The first heartbeat tells the holder that it was dropped, so the search would race with it. |
| Let the holder hear only peers that share no range with it | Not built. Among 24 peers there are hardly any. |
| Cut off five machines, and freeze three of them for 7 s | Chosen. The two that ran on can still tell the time, and the side has too few voters to say that anyone was dropped. |

A starved or newly started peer confirms every search, and would pass any freeze. So each victim must now first count a search that rested on leases.
