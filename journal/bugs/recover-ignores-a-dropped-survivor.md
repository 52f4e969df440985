# `recover` ignores the disk of a survivor that its ranges had dropped (open)

**Found by** a tester of the fixes, a model. 9d7d5af has it too. One of seven peers was off for 30 s, and was replaced. Then all the others died, and only that peer and one other came back.
`recover` succeeded, but 13 to 26 of 60 images that the first one's disk held were gone, in 6 of 6 runs.

**Cause,** by reading. `ForcedRecovery::rebuild` takes only the peers that the newest configuration seats or lists. [An earlier fix](recover-discards-a-returned-disk.md) covered those that are still listed.

**No fix was tried,** for lack of time. The muster would have to ask who has data. Such a disk can bring back removed images, as any old one can in a recovery.

**Cost.** None, since nothing was changed.

**Test.** `test_recover_keeps_what_a_running_survivor_holds`, an expected failure.
