# A moved document read the file at its old path once for each of its pages

**Found by** a tester of the fixes to syncs, a model. It was caused by [the fix for copies](copy-given-alone-marks-the-original-as-moved.md).

**How it showed.** A document was moved to another folder, and the scanner wrote the next under its old name. The sync of that folder took 57 s for 24 pages, not 5 s, and grew with the square of the pages.

**Cause.** Each page asked whether the old path still held it. Each question extracted all pages of that file, and kept nothing.

**Fix.** The ids are kept, by that file's fingerprint, while the asking file is being published.

**Not taken.** Noting them in the cache, where a known fingerprint means an acknowledged publish.

**Cost.** None known. Each such file is still read once for each file that asks. So after a `chmod` of ten documents with one cover sheet, a new one that is given alone reads all ten, which took the tester 4.4 s.

**Test.** `test_a_moved_document_is_published_soon` in `tests/system/test_files_that_moved_on.py` failed without the fix.
