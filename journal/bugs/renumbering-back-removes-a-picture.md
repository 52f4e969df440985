# Renumbering files back removed a picture that was still in the folder

**Found by** a tester of the fixes to syncs, a model.

**How it showed.** After syncs with `--replace` of the pictures [1,2,3], [4,1,2,3] and [1,2,3,5], three files were skipped and picture 3 was
gone. The fix of [replace-brings-back-removed](replace-brings-back-removed.md) brought this; it was never released.

**Cause.** An image never returned under a name that it had lost, while the file that now had its other name replaced it there. Also, two
files with one picture each saw two listings, so neither noted that it took the last.

**Fix.** An image that is still published returns to a former name if the file has held something else since. The cache notes under which
names an image was replaced last, and only those stay closed to it, so an old scan still does not push out its successor. The note is made
once a run has replaced all of its names.

**Not chosen.** Holding back every replacement until all files are read would keep the picture, but under the wrong name. Letting any image
that is still listed return would undo the removal of one of two duplicates.

**What is left.** A picture that was taken out and replaced, and later comes back under that same name, is skipped and named, and the image
in its place stays. If a sync is interrupted and its cache is then lost, a picture that was between two names is skipped and named too.

**Test.** `tests/system/test_renumbered_and_rescanned.py`: `test_every_picture_of_the_folder_is_found_after_renumbering_back` and
`test_a_picture_that_two_files_held_moves_to_a_third`. It failed before the fix.

**Cost.** More notes in the cache. It changes only the commands, and no format of the peers. Its time was not measured.
