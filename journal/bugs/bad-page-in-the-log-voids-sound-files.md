# One bad bit in the log's last manifest made a peer delete sound files

Version 0.5.0 has it too.

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** A peer was stopped cleanly, the other three were lost, and one bit of its log's last frame was flipped. A restore of its folder gave 0 of 100 images, or 919 of 1,000.
So did a start and a `recover`. The peer deleted a sound file of records, and reported no damage. A read error on that one page did the same. With other holders left, nothing is lost.

**Cause.** The two manifests at a log's head are those from before its checkpoint. The checkpoint's own was logged once, and the older log was then removed.
Damage to it passed for a torn write, the earlier manifest counted, and the files that this did not name were removed as unused. A merge's manifest had the same weakness.

**Fix.** Each new manifest is logged twice, with 4 KiB between the copies, before any file is removed. The gap is a note frame that changes nothing, also for 0.5.0, so the format is the same.

| not taken | why |
| --- | --- |
| Two copies side by side | A disk loses pages, and one page usually holds both |
| Taking in the unnamed files of records at a start | Their postings would be missing. A folder whose logs were deleted would get its old entries back |
| Starting one more log at a clean stop | It does nothing for a peer that is killed, or for a merge |

**What remains.** The last log that 0.5.0 wrote has one copy, until this version's first start on it. Under a limit of 32 MiB the gap is less than a page.
Damage to the last copy still passes for a torn write, so it is not counted, and a restore calls the folder cut off though it restores all.

**Cost.** 4 KiB and one more manifest in the log for each checkpoint and merge. There is no further sync.

**Test.** `StoreDamage.NoBadPageOfTheLogCostsWhatIsInOtherFiles`. The tester's script now gives 100 of 100 both ways.
