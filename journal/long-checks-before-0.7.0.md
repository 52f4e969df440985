# The long checks before 0.7.0

Run by a model that had written none of the redesigns, for the first time since [those of 0.6.0](long-checks-before-0.6.0.md). It had eight jobs at idle priority for two hours, on cores with load averages of 40 to 600.
So it ran **about half of the 5,000 seeds** that were wanted, and a part of the suites. None of the checks showed a loss, a memory error or a race. One answer had a wrong area.

## Seeds

| commit | seeds | failed |
| --- | --- | --- |
| d6004161 | 1,720 ordinary ones from 7000001 | 4 |
| | 230 with `--wide` from 7100001, of which one had 100 peers | 2 |
| | 137 with `--uneven` from 7300001 | 0 |
| | 5 with `--wide` from 7200001, under the address sanitizer | 0 |
| 61d2d9d2 | 285 ordinary ones from 8000001, 12 with `--wide` from 8100001, and 85 with `--wide leave --peers 4` from 8300001 | 0 |

Those of d6004161 had 820,000 acknowledged writes. Two more rules among teams followed 61d2d9d2, and no new seed has run with them.

| seed | check | cause |
| --- | --- | --- |
| 7000028, 7000360, 7001079 | recovery | **Fixed.** A member stayed suspended for good beside four serving holders, with its old copy. In the first seed it was awaited for its area. Once the areas had merged nobody wanted it back, and nothing made the first holder plan again. Now that is a reason to plan |
| 7001023 | progress | A line of 64 kB a second was suspended nowhere for 20 s. Not traced: it looks like [the known thin line](bugs/thin-line-is-suspended-late.md) |
| 7100421 | recovery | A search in a settled network ran out of its 2 s, and said that it was partial. Its calls were 0.1 to 0.5 s apart, and this seed's spare cores wait up to 200 ms. We put it down to those, without proof. Our first guess, dead jurors, was wrong: it called none |
| 7100040 | none | The wide one of 100 peers used up its 300 s of CPU, so it has no verdict |

Three of CI's own seeds failed on builds in between:

| seed | cause |
| --- | --- |
| 40, at e7cfd02e | **Fixed.** A holder that had been cut off, and then had some lag, [stayed out](starved-hosts.md) for five minutes and its probation. A range must have four copies within five. It is three now, and with only that change the same run passes. Why it was graded in a calm network was not traced |
| 17, at e7cfd02e | Open: [sound peers refused publishes](bugs/a-slow-machine-closes-sound-doors.md) |
| wide 8, shortly before d6004161 | Open: [a recovery at a newcomer rebuilt nothing](bugs/recover-at-a-newcomer-is-not-learned.md) |

## Sanitizers

Both are of d6004161.

| | address and undefined behaviour | thread |
| --- | --- | --- |
| the 307 tests of `runtime`, `transport` and `storage` | passed | passed |
| real processes | 878 passed, and 4 failed | 384 passed, and 3 failed |
| which | `end_to_end`, `http`, `promises` and `released`, without the package, downloads, reachability, the main job and the merge run | `http`, `released`, the short runs and real peers of `promises`, and 18 files of `end_to_end` |

Three failures in each were the rolling upgrades, for which we had not built `mosaic-later`, so they have no verdict. The other C++ tests, `tests/web` and `tests/system` did not run.

**The one report.** Straightening a photograph can move its keypoints over the top or left edge. The negative coordinate was cast to an unsigned one, so `query_area` began near the opposite edge. It is now cut at the edge.

## Mutations

Of the 469 of d6004161 we ran 454. The 15 that edit a header did not run. Existing tests noticed 442.

A script compiled only the mutated file, linked it before the libraries, and ran the tests in the order of the words that they share with the rule. That settled 412, mostly in seconds.
For 30 more we chose the suites by hand. The rest were tried against 50 to 550 likely tests, and never against all.

| mutation | why it passed, by reading | now noticed by |
| --- | --- | --- |
| `catalogues-rest-on-a-clock` | The test's voters stated no end, and a holder past its end confirms every read | the same test, with an end |
| `level-crosses-lineages` | One stranger's word no longer opens a level | the same test, with four strangers |
| `silent-hub-trusted` | The hash of the unsaved entries covers it | the same test. The mutation now forges that too |
| `nearby-recovery-on-a-small-side` | A small side hears no panel, and so calls all anyway | the same test. The mutation now skips the hearing too |
| `recovery-tells-nobody` | In its test a later write tells the juries | `FrozenHolder.ARecoveryTellsItsTimeToTheJuriesThatItLeaves` |
| `recovery-starts-juries-anew` | The rule before covers it, unless the recovery draws a new root | `RebuiltJuries.StartFromTheTimeOfTheirRecovery` |
| `overruled-copy-goes-unasked` | Copies are set aside too soon | `ForcedRecovery.LeavesAnOverruledCopyUntilItHasBeenSetAside` |
| `probes-are-small` | not traced | `Suspension.AProbeFillsADatagram` |
| `part-time-witnesses-stay` | not traced | a row of `Plan.FollowsEachRule` |
| `crowded-lookup-not-sliced`, `crowded-lookup-not-counted` | perhaps because the roll of a crowd covers both | **nothing** |
| `negative-round-trips-count` | Its test no longer depends on it. Not traced | **nothing** |

As before 0.6.0, the commonest cause is that a new rule has come to cover an old one in its only test.
