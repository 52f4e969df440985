# One start with an expired invite locked a member out

**Found by** the tester of the members, a model. Every later start exited with 6.

**Cause.** The new invite was saved in place of the old one before it was redeemed.

**Fix.** A folder that has joined keeps its invite until the new one has brought a card.

**Cost.** None.

**Tests.** `test_a_refused_invite_does_not_replace_the_one_by_which_a_member_joined`.
