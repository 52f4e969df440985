# A sync can publish a removed picture's rescan under a new name

**Open.**

**Found by** the writer of [the sync's plan](../sync-as-a-plan.md), a model, with simulated rescans.

**Cause.** A rescan has two signs, its name and its look. A look is a short digest of the features, and misses copies that a search finds.

**Why it stays.** A search cannot find a removed picture, whose features are erased. Keeping them in the notes would undo that erasure, and no fix was tried beyond the look itself.

**Test.** `test_a_removed_pictures_mirrored_detail_is_not_published_under_a_new_name` is expected to fail.
