# A peer that joined just after `recover` was turned away for good

**Found by** the widened promise check, and its author, a model. The fix that gave a recovery a new root caused it.

**Cause.** `recover` returns before the other survivors have taken the new root. A newcomer took the old one from them, without their invitation, and was a stranger from then on.

**Fix.** A new folder takes its first lineage together with the invitations. If it joined before those were given, it follows the peer that it joined through into a recovery, as long as it has never had a seat.

Since [`recover` waits for the survivors](restart-revives-an-unfinished-recover.md), only the second rule is left.

**Cost.** None known.

**Rejected.** Letting such a folder follow any recovered peer that it calls. One that recovered alone could then draw newcomers and clients away from the live network.

**Tests.** `test_empty_folders_join_just_after_recover`, which its finder saw fail.
