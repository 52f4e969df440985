# A service no longer started after it had rejoined by a new invite

**Found by** the tester of the operator's tools, a model. Its `peer.conf` still had the old invite, whose sponsor was dead. Each start waited 30 s for that, and exited.

**Cause.** A peer redeemed any invite but that of its present card.

**Fix.** A folder remembers the invites that later ones have replaced, and passes them over unless it is to `--rejoin`. One that version 0.5.0 replaced is not known.

**Test.** `test_an_invite_that_a_later_one_has_replaced_needs_no_sponsor`.
