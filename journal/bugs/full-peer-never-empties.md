# A peer that had been full kept removed images for ever, and never held a range again

**Found by** the tester of storage, a model.

**Cause.** A witness kept its old copy for as long as the range had under four serving holders, and got no removals. That copy kept it too full to be chosen as the fourth.

**Fix.** Once three holders serve, a witness drops its old copy after a minute. The rule ignores room, since a holder that was replaced for being slow kept removed images in the same way.
A copy that the history lists is never dropped, nor that of a range with fewer than three serving.

**Rejected.** Dropping it at once. A peer that only just fails to fit would then be filled and emptied without a pause.
Where a holder is full too, the wait is now [5 s](old-copy-keeps-a-full-network-busy.md).

**Cost.** A witness that is made a holder again after over a minute copies the whole range.

**Test.** `OldCopies.LeaveAWitnessThatIsTooFullToHoldAgain`.
I saw that fail with the fix taken out.
