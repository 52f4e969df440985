# A suspended holder kept removed images

**Found by** a failing test, after which it was stated as a limit. The tester who checked records, a model, showed it on real peers: a minute after 20 removals, a peer with a slow disk had all 960 postings.

**Cause.** Trials carry missed batches only once the holder has been on time for 2 s, which one that stays slow never is.

**Fix.** Until then they carry the missed entries that have no value, which is what deletes a posting or a record's parts. These take the place of the padding, so a thin line gets no more bytes than before.

**Rejected.** Forwarding deletions as they come. A bulk removal would fill the very line for which the holder was suspended.

**A second step.** That was about 35 postings a second, so 20 images of 300 descriptors took minutes. A holder whose heartbeats are on time has only a slow disk, and now gets up to 128 KiB of
deletions a second from each first holder. The cost is that traffic, and its echo.

**What is left.** A bad line still gets 35 a second, a trial that is lost is not sent again, and a range remembers only 1 MiB of missed batches. A listing's signed tombstone has a value, so its name and title also stay.
The rest goes when the holder catches up, or when it is replaced, after 2 minutes if it stays slow. It then [drops its copy](full-peer-never-empties.md).

**We had believed that this ends it in every network.** But where no peer can take its place, as among four, the holder stays suspended. In the simulator one kept 18,797 of 60,000 removed entries for all of 20 minutes.
So it keeps them for as long as it stays slow, or until a peer is added.

**Weighed and not tried.**
- Dropping its copy after some minutes. It is the range's only fourth copy, and the holder is taken back at once if another dies. It would then have to be filled over its bad line, with writes stopped.
- Sending all of a range's tombstones round and round in small messages. Nothing says which have arrived, so the traffic would never end, on the very line that is too thin.

**Cost.** The traffic above. No format changed.

**Test.** `OldCopies.GetDeletionsWhileTheirHolderIsTooSlowToReturn`.
I saw that fail with the fix taken out. `OldCopyOnASlowDisk.GetsThousandsOfDeletionsInSeconds` failed before the second step.
`RemovalRaces.NoPostingIsDeletedBeforeEveryHolderHasSyncedTheFence` is back in its first form, in which the disk stays slow.
Two are expected to fail: `test_removed_images_leave_a_holder_on_a_bad_line`, which still requires that all go once the line is sound, and `OldCopyOnASlowDisk.GetsMoreDeletionsThanItsRangeRemembers`.
The first passed in one run of four, which we did not trace, so its mark is not strict. Two more tests of that fixture show that all go once the disk is quick or a peer is added.
