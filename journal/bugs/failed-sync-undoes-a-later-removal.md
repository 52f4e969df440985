# A sync that wrote nothing made the next one undo a removal

**Found by** a tester of the commands, a model.

**How it showed.** A sync with `--replace` failed for want of the token. The picture was then removed by name, and the next sync published it, or its rescan.
Without a cache, such a failure also let a withdrawn thumbnail return.

**Cause.** The cache noted the replacement and the path's new state before the write, and was believed although the write never came.

**Fix.** Both are noted after the write. Before it, the cache notes only that the path has held these images, which a write that arrives without an answer needs.
The early note of a replacement was there for files that raced within one sync, which [no longer happens](renumbering-gives-each-picture-its-neighbours-texts.md).

**Cost.** If the answer to a replacement is lost and the command ends, the replaced image counts as removed. Should it return under another name, it is skipped, and named.

**Tests.** `test_a_sync_that_wrote_nothing_does_not_undo_a_later_removal` and `test_a_withdrawn_thumbnail_stays_away[no cache]`, in `tests/end_to_end/test_moved_pictures.py`. Both failed before the fix.
