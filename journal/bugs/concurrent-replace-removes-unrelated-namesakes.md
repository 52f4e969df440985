# Two syncs with `--replace` removed each other's pictures

**Found by** the tester of the clients, a model.

**How it showed.** Two folders had unrelated files of equal names. Synced at once, 1 to 6 of 40 images vanished, and both commands exited
with 0.

**Cause.** The command checked the namesakes that it saw, and then sent `replace=true`, which removes whatever has the name by then. The
write was wider than the check.

**Fix.** For a name that comes from a file, the command sends `replaces=` with the ids that it has checked. `replace=true` is left for a
name that the user chose for one image, where two racing commands should leave one. Files of unknown endings that share a name in one
command count as unchosen.

**A first attempt** published plainly and then deleted by id, as the tester proposed. That loses an edit of the old listing that is
acknowledged between the command's read and its delete, so the peer got `replaces=`.

**Cost.** None.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_namesake_that_is_published_meanwhile_stays`, which places the other publish between the
check and the write. It failed before the fix.
