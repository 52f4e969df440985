# Dozens of racing replacements of one listed image are all `busy` (open)

**Found by** a fixer, a model, with a new test of racing replacements. The last release has it too.

**How it shows.** An image is listed under a name, and 64 clients at once replace that name with the same image and different titles. Among five peers with delays of 10 ms, all 64 are `busy`, and the image stays listed.
Six at once succeed in a simulated world, and so do 64 with different images.

**Cause**, by reading. The first holder refuses the winner's listing and hands over the stored one. The winner then needs a new claim, by which time the losers are claiming again, since they find no winner to wait for.

**Weighed and not tried.** Keeping the old claim is unsafe: a later claimant may have ended only the earlier version, and both would stay. Reading the stored listing, thumbnail and geometry before the first claim would work, at the cost of a read for every replacement.

**Cost.** None, since nothing was changed.

**Test.** `test_64_racing_replacements_of_an_image_that_is_listed_all_succeed`, an expected failure.

**Since.** The winner gets the stored listing [with its version](../stamps.md), and needs no second claim. The test then passed in 3 of 5 runs, so the bug stays open. We did not trace the other two.
