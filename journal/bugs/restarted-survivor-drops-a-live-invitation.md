# A survivor that restarted during `recover` dropped its invitation, and was shut out

**Found by** a tester of the fixes, a model. Of twelve peers six died. While `recover` waited 13 s for one survivor, another restarted after its reply. It dropped its invitation, and was turned away for good.
A second `recover` then lost 60 to 68 of 200 images.

**Cause.** [The rule for invitations](restart-revives-an-unfinished-recover.md) lets a peer drop one 5 s after a start, if any of its ranges works. The inviter counted replies that were up to 15 s old.

**Fix.** A repeated invitation lasts anew, and the inviter repeats its round until one takes under 3 s. Every peer then keeps its invitation for 2 s more, even if it restarted just after replying, and the root goes out at once.
The invariant is untouched, since a peer that is invited again is like one that is invited for the first time.

**Rejected.** A wait of 20 s after a start had held up writes before. Failing when every round is slow would leave a network with slow disks or lines without any recovery.

**What remains.** The fourth round counts however slow it is. And a peer that is cut off from all who have the root, just as that is taken, still drops its invitation if one of its ranges works without them.
In both cases the command fails as unfinished.

**Cost.** After a slow round a recovery calls the survivors up to three more times, and their writes wait meanwhile. No format changes.

**Tests.** `Invitations.AreRenewedForAPeerThatRestartsWhileAnotherIsAwaited`, which I saw fail with the mutation `invitations-are-not-renewed`, and `Invitations.LastAnewWhenTheyAreRepeated`.
On real peers, `test_recover_beside_survivors.py` is the tester's, who saw it fail.

**Outcome.** A peer that is shut out in either way now brings its records along with [`--rejoin`](../hand-ins.md).
