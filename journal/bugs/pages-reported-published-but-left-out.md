# A sync reported three pages while it left one out

**Found by** the tester of the clients, a model.

**How it showed.** A page that had been replaced was put back, and the sync said "3 pages, each an image" without publishing it.

**Cause.** Only a file with no listed page was reported as skipped.

**Fix.** Skipped pages are named in every sync, and are in `skipped_page_ids`. A sync also no longer removes pages because a file has become
shorter, since a scanner or a copy may still be writing it: a whole but shorter TIFF is nothing that a decoder can refuse. A file that
changes while it is read is refused.

**Cost.** To drop pages, give that file alone.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_shorter_document_loses_pages_only_if_it_is_given_alone`. It failed before the fix.
