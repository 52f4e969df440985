# A search that lost its views did not say so

**Found** as the known cost of [an earlier fix](published-scan-cannot-be-searched.md).

**How it showed.** A picture whose views passed the limit on time or memory was searched without them, or with less detail. The answer could lack a collage's panels, and was complete.

**Cause.** Features had no way to say that views were missing.

**Fix.** All three places that give up on views add a mark, and the peer then answers `partial`. The mark is a last view with one descriptor of zeros.
A new field or kind of view would be plainer, but commands send features to peers of version 0.5.0, which would refuse either.

**Cost.** A query with all 63 views loses the last to the mark.

**Tests.** `CompleteAnswers.AQueryThatLacksViewsGetsAPartialAnswer` failed without the fix. `Extractor.SearchesWithoutTheViewsThatPassALimit` now requires the mark. The cases of memory have no test.
