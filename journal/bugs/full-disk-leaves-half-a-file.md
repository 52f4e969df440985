# On a full disk, `--thumbnail`, `--export` and `steward sign` left half a file

**Found by** the reviewer of the code, a model. The earlier file was gone, and with an order its signatures.

**Cause.** `write_file` truncated its target first.

**Fix.** It uses the backup's draft, which is synced and renamed. The file keeps its permissions, and a link to it stays. Pipes and devices are written directly.

**Cost.** Two syncs for each file, and its folder must be writable.

**Test.** `test_a_file_is_replaced_whole_or_not_at_all`, which failed before.
