# `--delete` left a rescanned work without its title

**Found by** the tester of the clients, a model. The old scan had been renamed, both scans had been away, or the old name had been used again.

**Cause.** Three shortcuts guessed that a text was no longer needed: by age, by the page's own deleted listing, and by a live name.

**Fix.** A text is owed until a listing has taken it, or a later one of that look and name has been published.

**Cost.** Deleting a titled picture is in doubt beside any untitled lookalike, also an older one.

**Tests.** `test_a_scan_that_was_set_aside_keeps_the_texts_that_its_rescan_lacks`, `test_a_rescan_that_was_away_gets_the_texts_of_the_scan_that_went_with_it`, `test_a_deleted_text_is_still_owed_when_its_name_is_used_again`.
