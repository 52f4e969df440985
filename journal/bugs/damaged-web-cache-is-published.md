# A damaged cache of web pictures was published

**Found by** the tester of the clients, a model. With a block of zeros in a cached copy, a sync published an image that the server never had. With all zeros, the URL failed for good.

**Cause.** Any copy that was not empty was trusted.

**Fix.** A receipt beside the copy has a checksum of both. If that does not match, the picture is fetched without conditions.

**Cost.** Each sync reads the cached copies of its URLs.

**Test.** `test_a_damaged_copy_in_the_cache_is_fetched_again`, which failed before.
