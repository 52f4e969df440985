# A member whom a lone side had invited could not rejoin by the standing invite

**Found by** the tester of the operator's tools, a model. The peer set its records aside, and exited with 6. The fix that tied orders to their lineage had caused it.

**Cause.** It kept showing the card of a sponsor whom the real network does not know.

**Fix.** A peer that has both kinds of card shows the standing one if only that counts, and starts again if it was refused with the wrong one. Dropping the first card at `--rejoin` would lock it out of a closed network.

**Test.** `PartedLineages.OneWhomALoneSponsorInvitedRejoinsByTheStandingInvite`.
