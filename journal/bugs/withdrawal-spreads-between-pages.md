# One page's withdrawn thumbnail took those of the other pages

**Found by** a tester of the commands, a model, as a lead.

**Cause.** When a whole document was rescanned, or without `--replace`, no search asked which page followed which, and so every new page might be the withdrawn one.

**Fix.** That search is made whenever an earlier page is withdrawn. If no page proves to follow it, all new ones still go without.

**Tests.** `test_a_withdrawal_does_not_spread_to_other_pages` failed before the fix. `test_rescanned_pages_keep_their_own_texts[True]` used to assert the spread, and now
asserts that only the one thumbnail is gone.

**Cost.** More searches in a sync of a document with a withdrawn page. It changes only the commands, and no format of the peers. Its time was not measured.
