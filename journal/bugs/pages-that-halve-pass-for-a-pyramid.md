# Different pages that halve in size pass for a pyramid

**Open.**

**Found by** a tester, a model, on real peers.

**How it showed.** The later pages of such a TIFF were not published, and nothing said so.

**Cause.** [An unmarked pyramid](../pictures-passed-over.md#a-pyramid-whose-levels-are-not-marked) is known by its sizes alone.

**Not yet tried.** Compare the pixels of the directories whose sizes fit.

**Test.** `test_different_pages_that_halve_in_size_are_all_published` is expected to fail.
