# After the upgrade, a IIIF sync published canvases that had been removed

**Found by** the tester of the clients, a model, on real peers. Our fix for canvases that show a part of a scan caused it.

**Cause.** Version 0.5.0 listed the whole scan. The part has another URL, name and id, and a small one does not look like the whole.

**Fix.** A new part fails with advice, if the listing of the whole was removed or lost its thumbnail. Skipping it would be a guess: the whole may have been removed just because it showed too much.

**A wrong guess.** The first try read only what the survey had. That knows an ending only once it has read the image's record, so the tester's script still failed.

**Cost.** One more request for each new part.

**Test.** `test_no_part_brings_back_what_was_taken_of_the_whole`, which failed before.

**A gap,** found by the tester of these fixes, a model. A withdrawal counted only if a sync had noted it before the whole's listing ended. The tombstone's flag now counts too, and that case of the test failed before.
