# A removed page returned if the rescan had it elsewhere

**Found by** a tester of the commands, a model, for another order. Another number of pages was a known issue.

**Cause.** The rescan of a removed page was told by its position. No search finds a removed image, so nothing else can recognise it.

**Fix.** The burden of proof is turned round. Once a file has lost a removed image, a page that was never published is published only if a search shows it
to be the best copy of an image that the file had, and that is still listed. That one rule takes the place of those for positions, page counts and bad scans.
The cache notes each skipped page as a stand-in for the removed image, so it and its own rescans stay out under any name.

**Cost.** One search for each such page. A page that is really new is skipped too, and named, until the file is given alone. That also publishes the removed page,
which must then be removed again. A picture that was skipped because it took a removed one's path now stays skipped when it moves on.

**Test.** `test_a_removed_page_stays_removed_wherever_the_rescan_has_it`, in `tests/end_to_end/test_moved_pictures.py`. It failed before the fix.
