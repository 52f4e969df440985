# `--bring-back` of two backups undid the later one's edit and withdrawal

**Found by** the tester of recovery, a model.

**How it showed.** `mosaic restore 1.backup 2.backup --bring-back` brought back the old title and a withdrawn thumbnail.

**Cause.** The first copy that the command met was signed anew, and then outranked all others.

**Fix.** The command merges all sources first, and `LatestListings` merges their copies of each listing. A second pass brings back only the winner.
Refusing several sources would have barred copies of data folders, which are always several.

**Cost.** With `--bring-back`, the sources are read twice, and all their listings' texts are kept in memory.

**Test.** `test_the_latest_copy_of_several_is_brought_back` in `tests/system/test_backups.py`.
