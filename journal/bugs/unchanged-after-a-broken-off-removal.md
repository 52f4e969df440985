# After a broken-off removal, a publish said `unchanged` of an image that was gone

**Found by** the tester of plain use, a model.

**How it showed.** Files that were given alone, just after a removal had lost its peer, were passed over and not found afterwards.

**Cause.** The command trusted the catalogue, which a removal changes after the record.

**Fix.** That of unchanged-after-a-lost-peer.md: the record decides.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_file_is_unchanged_only_if_its_record_says_so`. It failed before the fix.

**A second cause.** After that fix, 2 of 230 files were once gone after `unchanged`. A removal's tombstone was still on its way, or at some holders only, so the read
showed the listing. Only a write takes a place in the order. With a remover 400 ms away, whose deadline passes just after it has sent the tombstone, 3 of 10 were lost in each run.

**Its fix.** A file that is given alone is always sent, and is still called `unchanged` if nothing differed. A sync need not be: it keeps removals, so either order ends the same.

**Its cost.** One reading and one publish for such a file.

**Its test.** `test_a_file_that_is_given_alone_outlasts_a_removal_that_is_still_on_its_way`, which failed before.
