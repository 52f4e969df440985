# Racing removals both count the listing

**Open.**

**Found by** the tester of the record, a model. Two removals of one listing were both told `removed: 1`. Two publishers who removed an image's last listings were both told `other_listings: 1`. That happened in 15 to 19 of 20 races. The listings themselves end correctly.

**Cause.** The counts come from a read before the tombstone takes its version. `replaced` is counted in the same way.

**Not yet tried.** Only the first holder knows what a tombstone ended, but a guard can speak only by refusing. The reply to a saved write needs a field for that, which a [repeated delivery](refused-publish-took-effect.md) must get too.

**Rejected on paper.** Refusing a tombstone whose counts are outdated. Other publishers' writes could then hold up a distant removal for ever.

**Test.** `test_only_one_of_two_racing_removals_counts_the_listing` is expected to fail.
