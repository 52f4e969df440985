# After a broken-off removal, a publish said `unchanged` of an image that was gone

**Found by** the tester of plain use, a model.

**How it showed.** Files that were given alone, just after a removal had lost its peer, were passed over and not found afterwards.

**Cause.** The command trusted the catalogue, which a removal changes after the record.

**Fix.** That of unchanged-after-a-lost-peer.md: the record decides.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_file_is_unchanged_only_if_its_record_says_so`. It failed before the fix.
