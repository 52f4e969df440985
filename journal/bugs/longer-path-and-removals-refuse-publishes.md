# After one peer's path gets longer, removals made it refuse publishes

**Found by** the tester of the fixes to overload, a model. 3e22eee caused it, in [restoring a test](K27-loosened-tests.md); 9d7d5af and 7b15b5b pass.

**How it showed.** The path to one of four peers grew by 100 ms each way, and 100 images were removed. From about 8 s to about 22 s later, up to 16 of 120 publishes were `busy`, for "earlier publishes" of which there were none.
With that delay from the start, or with no removals, none was.

**Cause.** `Writer::take_background_turn` takes the longer path for congestion, and sends one background message in 8 s until its notion of the distance has crept up.
Clean-ups of removals then counted as stuck, and `Finisher::guard` refused publishes for that debt.

**Fix.** A clean-up counts as debt only once it has been stuck for 45 s. By then a publish is let through if a small write to each of its ranges works. So however slow clean-up is, it refuses no publish that can be saved.

**That left a gap,** which the next tester found: 30 to 46 of 300 renames were `busy`. A removal's visit met the image's new listing before its done mark, took it for an unfinished publish, and counted after 10 s.
A done mark that arrives during a visit now makes that a clean-up. `TidyingOverALongerPath.OfImagesThatReturnAtOnceRefusesNoPublish` failed without this.

**Rejected.**
- Never counting clean-ups. In an outage, 136 stuck ones take every worker. Unfinished publishes would then get no visit, and nothing would bound them.
- Giving turns the door's allowance of 250 ms for a longer path. The bug would stay for a path that grows by more, and turns would begin later on full lines.

**A handover waited behind clean-up too,** as the tester suspected. Both shared a queue, of which only the front parcel was asked whether it must take turns. Parcels that take turns now have queues of their own.

**Cost.** In an outage that begins with removals, a first holder refuses publishes up to 20 s later, once four of those are stuck themselves. While a path is newly longer, erasing removed postings is still slow.
A holder can have 8 messages of a handover in flight beside 8 of clean-up.

**Tests.** We saw these fail without the fixes: `TidyingOverALongerPath.OfRemovalsRefusesNoPublish`, `TidyingWithoutAWord.StuckRemovalsRefusePublishesOnlyOnceTheyLast` and
`Teams.AnUrgentBackgroundWriteDoesNotWaitBehindThoseThatTakeTurns`. `tests/system/test_slow_lines.py` runs it on real peers, and its first form failed in 4 runs of 4.
