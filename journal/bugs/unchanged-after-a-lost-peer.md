# A sync said `unchanged`, and a failed command's text won

**Found by** the tester of the clients, a model.

**How it showed.** After a sync with a wrong manifest lost its peer, the right one passed over files whose records had the wrong title.

**Cause.** The command compared with the catalogue, which is written after the record.

**Fix.** A file is `unchanged` only if each page's record has the wanted texts and its done mark, and the catalogue agrees. The cache also
forgets a file before anything is written for it, which covers a write of this machine that is still on its way.

**Not enough.** The mark in the cache alone misses a failed write from another machine.

**Cost.** One read of the record for each page in every sync. A change of text no longer reads the picture.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_file_is_unchanged_only_if_its_record_says_so`. It failed before the fix.
