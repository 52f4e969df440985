# After a broken-off removal, a publish said `unchanged` of an image that was gone

**Found by** the tester of plain use, a model.

**How it showed.** Files that were given alone, just after a removal had lost its peer, were passed over and not found afterwards.

**Cause.** The command trusted the catalogue, which a removal changes after the record.

**Fix.** That of unchanged-after-a-lost-peer.md: the record decides.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_file_is_unchanged_only_if_its_record_says_so`. It failed before the fix.

**Still open, and rarer.** `test_publishing_a_file_puts_it_back_after_a_removal_that_lost_its_peer` lost over 50 of 230 files before the fix, and passed in three runs after it.
In a fourth, on crowded cores, 2 were gone after `unchanged`. That was not traced. The guess is that the dead peer's tombstone had reached only some holders, so that a read
still showed the listing, and that it took effect afterwards. Only a write takes a place in the order, and `unchanged` is a read.

**Left to try.** Have a file that is given alone always written, as an edit with no fields, which a pending tombstone cannot override.
