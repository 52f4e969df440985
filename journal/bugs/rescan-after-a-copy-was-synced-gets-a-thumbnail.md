# A rescan got its withdrawn thumbnail back once a copy of its folder had been synced

**Found by** a tester of the fixes to syncs, a model. It was caused by [the fix for moves](moves-were-known-for-one-sync-only.md).

**Cause.** The copy's sync makes the listing that folder's, so the original's earlier scan counted as an unrelated namesake. Those were asked for a withdrawal only if the cache did not know the path.

**Fix.** Each namesake that this path has held is asked too.

**Not taken.** Leaving the listing with the first folder. `--replace` would then remove a picture that the copy still holds under that name. So the old scan stays, and hands on no texts.

**Cost.** One read of a record for each such namesake. An unrelated picture at that path gets no thumbnail until `--force`, as after any replacement.

**Test.** `test_a_withdrawn_thumbnail_stays_away_although_a_copy_of_the_folder_was_synced` in `tests/system/test_copies_and_links.py` failed without the fix.
