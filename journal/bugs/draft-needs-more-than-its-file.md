# Saving through a draft refused files that version 0.5.0 could write

**Found by** the tester of the sync's fixes, a model, from reading.

**Cause.** A draft needs a writable folder, and its name was 20 bytes longer than the file's.

**Fix.** The draft's name is cut to fit. A file in a read-only folder is written in place.

**Cost.** There, a full disk can leave half a file. The command then fails.

**Tests.** `test_a_file_may_have_the_longest_name`, `test_a_writable_file_may_lie_in_a_read_only_folder`.
