# Rare failures of the tests on real peers

**The problem.** Three whole runs in a row each failed in one of 1,860 tests on real peers, and each in another. Repeating them all finds little, since one pass takes six cores half an hour.
The passes below ran on a crowded computer whose host took up to a third of its time, so they overstate how often anything fails.

## Ways to look

| way | found |
| --- | --- |
| Repeat the stages, with up to 3.7 workers to a core | the survivor's disk, the bulk removal and the crowded image below |
| Log what share of its limit each successful wait has used, and both sides of each comparison that passed | Most waits use under half. The bulk removal used three quarters, in the one pass that it survived with this log |
| Deal the tests by file, so that every pair meets on a shared network | the report of copies |
| Stall the tests' own steps and the page's requests at random, by up to 0.4 s | nothing |
| Read the strict expected failures for luck | nothing |

## Causes

| test | cause | whose fault |
| --- | --- | --- |
| The network view shows a split | A word splits at a third of the mean peer's postings, which among five is 27% of all. So 200 images need split nothing once earlier pictures have made eight words. In 40 trials the largest word was on course for 36 to 86%. **The failure itself was not reproduced** in 35 whole trials, so this is the likeliest cause and no proof | the test's. It now has an empty network, and a failure prints the page |
| The report of copies | It also reports the pictures of earlier tests | the test's |
| A recovery beside a full disk | A peer that sees the full disk before it has used up the zeros ahead in its log can still save a recovery. The test took the word "space" in any warning for a failed write | the test's |
| A bulk removal is cleaned up in 30 s | see below | the system's |
| 6,000 listings of one image | The work of a publish seems to grow with the image's listings: a profile shows mostly their reading. With 100 at once on a quarter of a core, one stayed `busy` for 90 s. With 20, none waited 14 s. On a seventh of a core both fail | both. Only the test was changed |
| Four set-ups | One refusal, four quiet seconds or a late timer ended them | the tests' |

## Chores passed for searches

[Clean-ups](pacing-a-takedown.md) slow down if searches would wait a millisecond, and take any read in the last 5 s for a search. But the surveys for merges are reads too, and come every 8 s.
So four idle peers kept to 16 clean-ups a second each for about half of the time, where they can do 105. They now count searches admitted and lookups served.

| | before | after |
| --- | --- | --- |
| 4,000 removals in the simulator, beside queues of 3 ms | 29.4 s | 9.8 s |
| 6,000 on real peers, on the crowded computer | 21 to 31 s in ten runs, and over 30 s in seven more | 14 s in one run. With the disk swamped, 20 s and over 90 |

The door has the same flaw: `Admission::has_searches` remembers a read for 10 s, so by reading, a bulk publish in a small network always leaves room for searches that nobody makes. That was not changed or measured.

**Wrong guesses.** We first blamed the disk's syncs, but the clean-up took as long in memory. And a paused peer that died without a word among 366 was no crash: the shell that had started the tests had ended, and that hung up on it.

## More cores for each test

Seventeen cores stood idle for the last six minutes, while the largest stage had one for each worker. That stage now follows the waiting system tests on their cores.

| stage | workers and cores, before | now |
| --- | --- | --- |
| waiting system tests | 30 on 12 | 30 on 15 |
| prompt system tests | 5 on 5 | 4 on 8 |
| other tests on real peers | 6 on 6 | 10 on 15 |

What that gains was not measured. Cores of their own do not shield the stages from the disk, which they share: while other work swamped it, the rolling upgrade had a median publish of 3.7 s, and failed.
