# Images that proved only similar took the places of copies

**Found by** a tester of the fixes to searches, a model, from reading.

**How it showed.** Six copies, six images with the query's caption, and a part of the picture were published as bare descriptors. A complete answer had the six copies and four `similar` images, but not the part, which is a copy.

**Cause.** A record with enough matches counted towards `k` at once. The verdict comes at the end, and may discount lettering or an overlay. With twelve such records the search had enough, and widened no lookup.

**Fix.** A search that would end because it has enough first takes the verdicts. Those that are no copies count as overlays, as they do where there are keypoints, and the search goes on.
An image keeps the most distinct votes that it has had, so that silencing a caption's lookups makes no copy `similar`.

**Not taken.** Merely not counting them would read on through every image that has the caption, until the deadline.

**Cost.** A search with `k` convincing records judges them twice.

**Test.** `Searching.ImagesThatProveOnlySimilarTakeNoPlaceFromACopy`, which failed without the fix.
