# A small `recover` erased what the missing peers had acknowledged since

**Found by** reading, while fixing [an unfinished recovery](restart-revives-an-unfinished-recover.md). A recovery of under half of the ring draws no root. If the missing peers return and work on before they hear of it,
its epochs outrank theirs when they do, and they delete their copies.

**The first attempt** was [a fence](restart-revives-an-unfinished-recover.md), which failed.

**The second merged the copies,** in ff4241e. A peer that had served a range in this run, and learnt an epoch that had leapt over its own, wrote its copy to the range in pages, past the guards, and deleted it only afterwards.
Versions begin with their epoch, so whatever was written after the recovery should have won. It passed in the simulator and on real peers, though not if all the holders restarted before they heard.

**That lost other data,** as the tester of the recoveries' fixes, a model, showed. Holders that were cut off in the middle of a word's split handed in its checkpoint too. The rebuilt word had none, so nothing outranked it.
The split went on from there, and deleted what had been published below the checkpoint since the recovery: 22 of 30 acknowledged images were missing from complete answers, with the health `healthy`.

**So it was undone.** The wrong guess was that any two copies can be merged. That holds for single entries, but a checkpoint speaks of the entries beside it, and so may other marks. Leaving out that one kind was not tried, since there was no time to check the others.
The old loss at least follows a command whose operator has accepted loss, and spares what is written where the recovery is known.

**Tests.** `Invitations.WouldKeepASmallRecoveryThatFailedFromTakingEffectLater` is the expected failure. `test_forks.py` is the tester's script, which failed for it with the merging.

**Outcome.** Overruled copies are now [handed in](../hand-ins.md): their records are merged, and the rest is recomputed. `LateRecovery.*` replaces the expected failure, with the same faults on whole peers.
