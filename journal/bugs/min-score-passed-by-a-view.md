# A search by part of a picture returned a score below `min_score`

**Found by** the tester of the core, a model. With `min_score=1`, an image that equalled a part of the query came back as a `copy` with 0.999.

**Cause and fix.** `search_with_views` restates results in terms of the whole picture, which lowers an identical image's score, after the least score had been applied. It now applies it again. That costs nothing.

**Tests.** `AnImageThatIsOnlyPartOfThePictureObeysTheLeastScore` failed without the fix.
