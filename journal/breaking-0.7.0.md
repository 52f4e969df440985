# Trying to break 0.7.0's redesigns

**The problem.** The redesigns landed within an hour, each with tests by its author. A tester, a model that wrote none of them, read each one's code and then played faults on real peers: 3 to 110 on one computer, on two cores.
Each figure is from one run, beside one of the build before the change. All the finds were first guessed from the code.

## Finds

| in | what a user saw | before | cause | outcome |
| --- | --- | --- | --- | --- |
| the door | Five holders restart and a guest does not. From then on 40 to 45% of the guest's searches are `busy`, in an idle network | none | Holders never follow a guest's shared time, so it stayed ahead, and took its lead for the age of every reply | Fixed before it landed: 0 of 600 |
| the door | Twelve clients that are 150 ms away search 30 times a second in all, and 11 to 14% are `busy` | none | Ages came from every sender, but the usual distance only from neighbours | Fixed before it landed: 0 of 900 |
| the door | One peer's way to the five others grows by 300 ms. In the first 5 s, 40 of its 100 searches are `busy`, and then none | 10 | A longer path is a queue until the distance has crept up | Stays |
| the control plane | Among 110 idle peers, two witnesses are 1.7 s away. A holder of that range dies, and writes stop for 33 s | 3 s | Any two late neighbours passed for an overload, however quick the others were | 2 s once it takes most of them |
| the same | Two holders of a team return 1.7 s away. They are never suspended, and every write takes 2 to 3 s until the run ends, 49 s later | no wait | The same, since nobody is slow in an overload | With that change, for 16 s |
| the sync | A scan is replaced by its redacted copy, and the folder is later put back from a backup. The next sync lists the scan again, and exits with 0 | skipped | A picture may now return to its own file, so that a sound one replaces damage | Without `--replace` the file now fails. With it the scan returns, which the known issues say |
| the store | By reading: a peer with damage that nobody has read is `healthy`, while the guarantees counted its disk as sound once it had caught up | a restart read all | Sums are compared, and not entries | The guarantees now wait for the scrub |

## What held

| subject | what was played |
| --- | --- |
| the new level, and the store's format | A closed network of 0.6.0 with 900 images, removals, a block, a guest, a spent invite and an expelled member. It was upgraded with 12 kills just after the start, and 8 more under writes. All 848 live images had four copies, none of 317 removed ones was back, and both outsiders stayed out |
| kept sums | Only read. No way was found for a copy that differs to pass for equal |
| `related` | No removed, replaced, blocked or excluded picture showed, also at a holder that had been off or paused meanwhile |
| crowds | 50 uneven crowds of 25 to 90 bare images, each also after two thirds were removed. Of 200 answers none was `partial`, and none began with an image that scores 0.03 less than the best. Five were over 0.005 off, and none with 0.6.0 |
| the sync's stories | All 252 end as told with the real commands on real peers, half of them without a cache |
| the door | The way between two sites of three peers grew by 150 and by 300 ms, and nothing was refused. We had expected 15 s of refusals |
| [juries](juries.md), on their branch | Ten runs in which 1 to 10 of 4 to 24 peers froze with their clocks, while the others removed and published. In most, the others also lost power, restarted, returned on old disks or ran `recover`. No answer at the thaw was wrong |

**`recover` beside ten frozen peers of 24** gave old answers in 5 of 12 runs with juries, and in 4 of 5 without. Wherever the place was recorded, it was a thawed peer. The operator had declared those gone for good, and they can hold majorities of their own.
In one run of each build, the network was not whole 30 s after the cut had healed. Without juries, the ten were still `partial` after 70 s while the others served. That looks like a side that [needs `--rejoin`](../docs/recovery.md), but we did not trace it.

## Changed tests

We read the changes to existing tests of the level, the sync, the store, crowds, the control plane and the door. [The list](changed-tests.md) has their authors' reasons. These were weaker:

| test | what was no longer played | outcome |
| --- | --- | --- |
| 146 system tests of syncs, now stories | which notes are read, the sender, the cache and real looks | a system test that plays them on real peers was written, and had not landed yet |
| two tests of a line that overflows | a short buffer | Playing it again showed [a bug](short-buffers.md), and the new door far worse at it than the old |
| `Teams.TenTimesWhatTheLinesCarry` | It passed at 0.6.0, and is an expected failure | listed as a regression |
| two tests of a flood that comes back, and those of a longer path's first seconds | those faults | reported |
| `Teams.AClientShedsSearchesWhileTheHoldersAreCongested` | delay on the lines. It plays waits for threads | reported |
| `VotersOfKeyZero.RestartTogether…`, `Gate.OpensBesideOneStraggler…` | 97% for 100%, and 12 s for 5 | listed |
| `ForksBeforePartStamps` | a merge of listings that were stored at level 1 | [That open bug](bugs/merge-takes-all-texts-from-one-side.md) has no test now |

## Not tried

Damaged, full or empty disks with the new store, and power cuts during its migration: a kill keeps what was written. Folders and backups from before 0.6.0. IIIF and CSV, which were only read.
Crowds of pictures, or of over 90. Any overload, a clock that leaps at the door, and more than one computer. Of the juries, the polls and tellers were not read.
We did not read the changes to `test_machines.py`, the page's tests or the juries' tests, nor any made after the door's test of short buffers.
