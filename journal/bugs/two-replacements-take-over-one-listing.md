# Two replacements that spare each other both take over one listing's texts

**Open.**

**Found by** the [simulated bursts](../bursts.md). Both had `replaces=` with the same old image, and both new listings got its title. One after the other, the second would have got none.

**Cause.** The second reads the old listing before the first has ended it.

**Rejected on paper.** The receipt tells the second that its tombstone ended nothing, so it could go round again and erase the texts. Both clients asked for them.

**Test.** `test_only_one_of_two_that_spare_each_other_takes_over_the_title` is expected to fail.
