# Different pages that halve in size pass for a pyramid

**Found by** a tester, a model, on real peers.

**How it showed.** The later pages of such a TIFF were not published, and nothing said so.

**Cause.** [An unmarked pyramid](../pictures-passed-over.md#a-pyramid-whose-levels-are-not-marked) is known by its sizes alone.

**Fix.** In [version 5](../features-version-5.md), a directory of the right size is a level only if it shows its page. Both are cut into cells of 8 pixels, and the steps between neighbouring cells must correlate by over 0.6 for the first level, and 0.3 for the second.
The table is from our first limit, 0.7. A tester then dropped every other pixel of a plan with lines one pixel wide, and its levels became pages. We had also compared each level with the one before, and two levels may keep different lines. Six such plans now get at least 0.68 and 0.46, and different pages of text in one layout at most 0.57 at the first.
We took steps and not brightness, since any two landscapes share a bright top.

| four directories that halve | judged rightly |
| --- | --- |
| pyramids of 40 photographs and 4 pages of text, by Lanczos and by dropping pixels | 88 of 88 |
| different photographs, and different pages of text in one layout | 42 of 42 |
| pyramids of 1 bit, of text and dithered photographs | 11 of 16, and all with the cells of 24 pixels that they now get |

**What is still believed.** Two levels in a row vouch for the smaller ones, in which fine lines alias: when we compared all six levels, 8 of 16 pyramids of text got false pages. So `test_a_page_that_continues_a_pyramids_sizes_is_published` is expected to fail. A file's first two pyramids vouch for the rest, or else reading each page of a book would decode all of it. So is the case of two in `test_pages_that_halve_after_true_pyramids_are_published`.

**Cost.** An unmarked pyramid of 11 megapixels takes 0.30 s of CPU in place of 0.22. Each later page of such a book pays for two pyramids.

**Tests.** `test_different_pages_that_halve_in_size_are_all_published`, which was an expected failure, and `Viewer.OnlyWhatShowsThePageAgainIsALevel`.
