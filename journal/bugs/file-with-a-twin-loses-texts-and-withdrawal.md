# A second file with the same picture was taken for a move

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** Two files held one placeholder. When one got its real scan, `--replace` dropped its title and published a withdrawn thumbnail. The survey had caused this.

**Cause.** The survey told where a picture is, and not whether it had come there. After one sync, the network shows the same for a move and for twins: one image with two names.

**Fix.** A picture has moved only if it has *arrived* in a file that did not hold it at the last sync. Before that file is written, the cache notes the names that
the picture has *left*, so that a later sync still knows, also after a failure. The note ends when a file of that name holds the picture again.

**Options that lost,** on paper. The order of the two listings: an edit changes it. Equal texts: twins may have them too. Noting twins in place of moves: twins that were
published one by one, or by an earlier version, would have no note.

**What cannot be told.** Without a cache every picture counts as having arrived, so a twin is taken for a move. A move that an earlier version synced has no note, so its
leftover name counts as a twin's, and hands its texts to the next picture at that path, as it did in that version.

**Cost.** One line of the cache for each name that is left. Earlier versions ignore it.

**Tests.** `test_a_file_keeps_its_texts_although_another_file_has_always_had_the_same_picture` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.
