# A picture that rotted on a web server replaced the sound one

**Found by** the tester of the clients, a model. One flipped bit in a JPEG passed for a rescan, though the same file on a disk raised a doubt.

**Cause.** The test for damage saw the length of the cached features, and no format.

**Fix.** The cache's receipt keeps the download's length, and its format by its first bytes.

**Cost.** A URL is guarded only once a sync has noted its true length.

**Test.** `test_a_picture_that_rots_on_its_server_replaces_nothing`, which failed before.
