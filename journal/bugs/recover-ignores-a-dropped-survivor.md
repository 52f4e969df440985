# `recover` ignored the disk of a survivor that its ranges had dropped

**Found by** a tester of the fixes, a model. 9d7d5af has it too. One of seven peers was off for 30 s, and was replaced. Then all the others died, and only that peer and one other came back.
`recover` succeeded, but 13 to 26 of 60 images that the first one's disk held were gone, in 6 of 6 runs.

**Cause.** There were two. The peer deleted its copies as soon as the other survivor told it of the epochs that did without them, though the holders of those epochs were dead.
And `ForcedRecovery::rebuild` took only the peers that the newest configuration seats or lists. [An earlier fix](recover-discards-a-returned-disk.md) covered those that are still listed.

**Fix.** Such a copy is now a *leftover*. Its peer deletes it once a serving holder has answered a survey, or enough of the listed disks. The muster asks who has any data of a stuck range, and the recovery reads those disks too.

- A leftover is never served, and only a recovery lists it. A peer that is admitted again deletes it before it fills.
- A copy from over an hour ago may keep what the others have deleted and forgotten. A recovery skips it if a listed disk stands in for it.
- A holder that has resigned or is leaving has just heard from its successors, and deletes at once.

**Cost.** A replaced holder frees its space about a second later, after one survey of each range. While a range's data is out of reach, it keeps the copy, and asks the range's members every few seconds.
Where only a leftover survives, a recovery brings back the images that were removed since, and used to leave the range empty. `MusterReply` has a new field. A peer of an older version names no copies.

**Tests.** `Peers/DroppedHolder.*`, and on real peers the tester's `test_recover_keeps_what_a_running_survivor_holds`, which was an expected failure.
The mutations are `recovery-skips-dropped-holders`, `recovery-reads-stale-copies` and `leftover-deleted-unasked`.
