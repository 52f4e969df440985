# With two networks, a resumed publish called unsaved images `unchanged`

**Found by** the tester of the clients, a model.

**How it showed.** A folder that was in one network was published to a second, whose peer died. The next try passed over images with no
postings.

**Cause.** The cache vouched for an acknowledgement, whatever network, key or name it was for.

**Fix.** The record's done mark vouches for it now; see unchanged-after-a-lost-peer.md. The cache only saves reading the file, so it needs
no network or publisher in its key.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_file_is_unchanged_only_if_its_record_says_so`. It failed before the fix.
