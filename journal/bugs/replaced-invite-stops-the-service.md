# A service no longer started after it had rejoined by a new invite

**Found by** the tester of the operator's tools, a model. Its `peer.conf` still had the old invite, whose sponsor was dead. Each start waited 30 s for that, and exited.

**Cause.** A peer redeemed any invite but that of its present card.

**Fix.** A folder remembers the invites that later ones have replaced, and passes them over unless it is to `--rejoin`. One that version 0.5.0 replaced is not known.

**A second try.** The tester of the operator's tools, a model, found that a guest which a later invite had made a holder came back as a client, with its copies offline. The peer had read the old invite's role before it passed that invite over. Now `find_membership` drops it before anything sees it, and says so.

**Tests.** `test_an_invite_that_a_later_one_has_replaced_needs_no_sponsor`, and `test_a_guest_that_became_a_holder_stays_one_though_its_first_invite_is_given_again`.
