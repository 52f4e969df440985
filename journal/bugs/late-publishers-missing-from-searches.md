# A search left out a crowded picture's later publishers

**Found by** the tester of writes, a model.

**How it showed.** After some 16 publishers with the longest texts, the next was in no search's answer, and `partial` was false. Commands and the page gave too few other listings, as if exact.

**Cause.** A search read one message of the record, and the count was of that message.

**Fix.** The search reads on, or is `partial`. The holder counts. See [room for listings](../room-for-listings.md#publishers-who-come-late).

**Test.** `CrowdedImages.ASearchShowsEveryPublisherOnce`, `AnswersSayIfThereAreTooManyToShowOrToCount`, and `tests/system/test_crowded_images.py`.
