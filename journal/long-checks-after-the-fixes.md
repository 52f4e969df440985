# The long checks after the fixes

Run by the lead, a model, while fixes were still landing. So each row is of its own commit, and none is of the last.

## The promise check

| peers | run | commit | cores | verdict |
| --- | --- | --- | --- | --- |
| 3, 5, 12 | `long --seed 57`, all five networks at once | 7b15b5b | 10, about 90% busy | none: they were starved. 3 and 5 never got 20 publishes in a row after a fault, nor 12 beside a machine that lost large packets |
| 32, 104 | the same run | 7b15b5b | the same | every promise kept, though starved |
| 5 | its seed of that run | 7b15b5b | 10, a third busy, and a build at idle priority | every promise kept |
| 3 | likewise | 7b15b5b | 10, a third busy | **failed:** after a dead peer had been replaced, a pause of another stopped writes although a newcomer had joined. A fix had made the three voters decide only together. Mended in f38cbbd |
| 3, 12 | likewise | 75f81aa | 12 for four or five networks, 45 to 95% busy | every promise kept |
| 5 | its seed of `long --seed 91 --disks` | 75f81aa | the same | every promise kept |
| 3 | its seed of `long --seed 91 --wide` | 75f81aa | the same | every promise kept |
| 20 | `machines --seed 91 --rate 30`, on ten namespaces | 75f81aa | the same | every promise kept |
| 3, 32, 104 | their seeds of `long --seed 113 --disks` | 736ecb0 | 3, 4 and 4, shared with jobs at idle priority, and with other tests for the last minutes of 32 and 104. Those of 104 were up to 95% busy | every promise kept |
| 12, 32 | their seeds of `long --seed 57` | b5476f6 | 3 each, saturated by jobs at idle priority | every promise kept |
| 3, 5 | likewise | b5476f6 | 2 each, likewise | none: they were starved from the minute in which builds filled the machine. 3 could not read all images back in time, and 5 got no 20 publishes in a row |
| 3, 5, 104 | likewise | fd3d323 | 4, 4 and 6, about 40 to 60% busy when we looked, and shared with other tests in their last third | every promise kept |
| 12 | its seed of `long --seed 131 --disks` | fd3d323 | 4, the same | every promise kept |
| 12, 32 | their seeds of `long --seed 57` | 7f4027f | 4 each, shared with CI but ahead of it | every promise kept |
| 104 | its seed of `long --seed 151 --disks` | 7f4027f | 6, likewise | every promise kept |
| 3 | its seed of `long --seed 57` | 62250ab | 4, likewise | every promise kept |

The repair of postings after a `recover` and two small fixes came after 7f4027f. The peers have not changed since 62250ab.
A first run of 12 at b5476f6 ended when two paused peers died of SIGHUP. The shell that had started it sent that to paused processes as it ended, as two `sleep`s then showed.

**A wrong guess:** that ten cores would carry all five networks. A publish took 0.4 s from the first second, and took half of that or less once the same network ran alone.
The starved run also hid the real failure, since it ended before that fault. A network takes up to four cores, so give `long` twenty.

## Seeds

| seeds | commit | failed |
| --- | --- | --- |
| 1,259 from 400001 | 70e7f80 | none |
| 214 from 410001, `--wide` | 70e7f80 | 410030, a range stuck at three copies after a `recover`, which passes since f668f13 but was not traced. 410192 and 410207, see below |
| 97 from 420001, `--wide --uneven` | 70e7f80 | 420040 and 420080 passed the limit of 300 s of CPU. They have 100 peers, and the first passes with 1,000 s |
| 209 from 430001, `--wide` | 0f5ffee | [430082](bugs/bad-line-gets-sound-holders-suspended.md) on progress. 430084, 430107, 430111 and 430126, see below |
| 9,940 from 500001 | 733fc8e | 500782 [on progress](bugs/bad-line-gets-sound-holders-suspended.md), and 508464 [on recovery](bugs/damaged-new-folder-looks-established.md). Both are fixed |
| 964 from 520001, `--wide` | 8d523e8 | 520844, for the cause of 508464 |
| 4,600 from 600001 | ebfd9c0 | none |
| 300 from 1100001 | 62250ab | 1100093 [on progress](bugs/thin-line-is-suspended-late.md), which stays open |

None lost a write or gave a wrong answer. The six others all end alike: three peers are left, one dies, and newcomers are not admitted. That is how [three leftover voters](bugs/second-of-four-stops.md) show,
and in each a fourth had died before. At two in a hundred wide seeds it is no rare state.

Two seeds of ordinary runs showed bugs that stay open: [14 `--uneven`](bugs/full-disks-forget-a-mark.md) in CI, and [77 `--wide`](bugs/old-disk-among-strangers.md).
Any change to a message's length draws other faults for every seed, so a seed that passes after a fix proves nothing. Each needs a named test.

## The testers' first scripts

At 62250ab, 95 of the 97 in seven folders that need no large network printed OK. One is [K19](bugs/K19-power-cut-and-one-death.md), and one calls Python's `replace=True` without a name, which is now refused, so it has no verdict.

## Mutations

All 171 ran against the named tests at 5506891, in four copies on eight cores, in about half an hour. None ran out of time, and three went unnoticed.

| mutation | why, by reading | now noticed by |
| --- | --- | --- |
| `routes-not-consulted` | Its test of a whole network seems to be covered by other rules by now. | `VoteRules.AFormerMemberAsksTheHoldersOfALaterRouteBeforeItCounts` |
| `small-trial-passes` | Likewise. | `CopyRules.ATrialFillsADatagramThoughNothingWasMissed` |
| `removal-misses-edit` | not traced | `RemovalRaces.ATombstoneThatAnEditHasOvertakenIsRefused` |

Of the 27 that were added since, 22 have been tried only by their authors, and a reviewer ran `leftover-deleted-unasked`. We have no result for the other four.

The script used to run each suite in shards, for 120 s at most, which a few cores could not meet. It now runs single tests, the quickest first, and stops at the first failure. Of 794 tests, 612 take under 0.3 s.

## Sanitizers

| sanitizer | commit | ran | result |
| --- | --- | --- | --- |
| address and undefined behaviour | 268c120 | the C++ suites, and about a third of the Python tests before they starved | no report. Seed 40, of 100 peers, passed its limit of CPU time, which fails `make sanitize` |
| thread | 70e7f80 | `runtime`, `app`, `tests/http`, and most of `tests/end_to_end` before it starved | [a write to freed memory](bugs/cluster-up-saves-a-bad-option.md), and no race. Some tests failed in that run, and were not traced one by one. With the fix, `tests/http` passed with no report |
