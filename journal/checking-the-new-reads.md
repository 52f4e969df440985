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

## What the checks found

| finding | found by | outcome |
| --- | --- | --- |
| [Two frozen machines returned removed listings](bugs/rumours-lower-the-quorum-of-clocks.md) just after a partition | a scenario, from a hint in another failure's trace | fixed, at the second try |
| A search waited beyond its deadline for a slow machine's clock, and a recheck gave up before the holder's voters did | seeds 5001244, 5004176 and 5004205 | both fixed by their author |
| [A restore in a busy network reports too few listings](bugs/restore-counts-only-the-last-try.md) | a flaky test, starved on purpose | open; the data is right |
| No test of a fill noticed a skipped page, and none a closing mark that counts twice | mutations | [tests tightened](changed-tests.md#from-7690c5c-on) |
| No test of members noticed an old key that still opens, or that two sides' keys make no third | mutations | their author added tests |

Reading the fills, the trust in a cleanly stopped peer and the levels found nothing. Reading the blocks found that a page of blocked publishers could hide a later one from a search, which its author fixed.

## The simulator's other failures

None lost a write or gave a wrong answer. A seed replays only on its commit.

| seeds | commit | report | cause |
| --- | --- | --- | --- |
| 5003053, and five of 5008001 to 5008115, `--wide freeze --uneven` | 073ab643, ba4e4cc2 | a peer keeps a removed record | The check came too early. That peer was suspended beside four serving holders. With that counted as unsettled, 5003053 kept its trace and passed 8 s later |
| 5009047, 5012027, 5015695, 5019293, 5023922, uneven | ba4e4cc2, 21c7121d, 9e9f6922, 550f7d46, ffb5ab63 | a publish takes over 5 s | The slow machine ran most of the peers, which is a known issue. In the last two, healthy holders were suspended |
| 5013034, `--wide freeze --uneven` | 21c7121d | the same | The slow peer held every range, apparently as the only one on a second machine. Such a holder stays by design |
| 5009180, `--uneven` | ba4e4cc2 | the same | Syncs of up to 580 ms got nobody suspended |
| 5006354 | 073ab643 | the same | Of four peers, a healthy one was suspended beside a thin line. The slow one then could not be |
| 5007040, `--wide --uneven`, over 100 peers | 073ab643 | repairs go on after 5 minutes | After a peer joined, ranges moved one every 2 s, nearly all of them once |
| 5003040, `--wide freeze --uneven`, over 100 peers | 073ab643 | aborted | It used up the campaign's 16 GiB. Most sampled allocations were checkpoints: a simulated log has 16 KiB, and each new one begins with all notes |
| 5012040, `--wide --uneven`, over 100 peers | 21c7121d | over 300 s of CPU | not traced |
| 5008035, 5009314, uneven | ba4e4cc2 | a search is not complete | not traced. No seed has reported that since the two fixes above |

`test_a_restart_does_not_revive_an_invitation` had failed once. It passed 52 of 52 runs, 24 of them starved, so that is not traced.

## What ran

The machine was shared, with a load of 100 to 150 on 32 cores. Real peers had five cores on which all else had idle priority, and their folders were in memory.

| `tests/promises/check` | peers | commit | seed | searches answered | publishes saved | result |
| --- | --- | --- | --- | --- | --- | --- |
| `regions`, the five earlier faults | 24 | 073ab643 | 5001 | 12,826 | 3,680 | kept |
| `regions` | 108 | 073ab643 | 5010 | 25,409 | 4,777 | kept |
| `upgrades`, three faults | 7 | 073ab643 | 5002 | 5,573 | 1,180 | kept |
| `upgrades` | 9 | ba4e4cc2 | 5020 | 4,336 | 896 | kept |
| `run --wide`, nine faults of restarts, `recover` and restores | 12 | ba4e4cc2 | 5021 | 31,657 | 8,543 | kept |
| `run --partitions --disks`, all 37 faults | 5 | 21c7121d | 5030 | 43,283 | 12,851 | kept |
| `regions` | 24 | 21c7121d | 5031 | 20,135 | 5,786 | kept |
| `stewards` | 100 | 9e9f6922 | 5050 | 5,623 | 1,404 | kept |
| `run --wide`, eleven faults | 104 | 9e9f6922 | 5060 | 36,216 | 9,502 | kept. It was stopped after the read-back, so the final clean-up has no verdict |
| `run --together`, upgraded from 96fc6b6, eight faults | 12 | 550f7d46 | 5061 | 6,213 | 1,785 | kept |
| `run --wide`, four faults of deaths and `recover` | 16 | e6f4d5b4 | 5073 | 11,626 | 2,401 | kept |
| `regions` | 24 | ffb5ab63 | 5070 | 17,655 | 4,948 | kept |
| `stewards` | 9 | ffb5ab63 | 5071 | 3,602 | 1,044 | kept |
| `upgrades` | 7 | ffb5ab63 | 5072 | 2,917 | 567 | kept |

The simulator ran 6,758 new seeds from 5,000,001 on, short of the 10,000 that were wanted, with 2.8 million acknowledged writes.
Batches that were cut short are not counted, though four of the failures above are from them. From 9e9f6922 on I left out most seeds of 100 peers, which held up the rest.

| commit | plain | `--uneven` | `--wide`, some uneven too | failed |
| --- | --- | --- | --- | --- |
| 073ab643 | 971 | 231 | 473 | 7 |
| ba4e4cc2 | 0 | 0 | 115 | 6 |
| 21c7121d | 401 | 0 | 198 | 2 |
| 9e9f6922 | 1,371 | 150 | 162 | 1 |
| 550f7d46 | 901 | 100 | 112 | 1 |
| e6f4d5b4 | 235 | 0 | 16 | 0 |
| ffb5ab63 | 1,057 | 125 | 140 | 1 |

All 65 model checks passed at 073ab643, and all 70 at ffb5ab63.

Each of the 104 mutations that were added up to ffb5ab63 ran once it had landed, against the tests of its own area. Four went unnoticed until tests were tightened or added. Now 103 are noticed, and the other is marked as redundant.

Not run: the older mutations, the sanitizers, and `recover` among over 512 peers, whose new local muster I only read.
