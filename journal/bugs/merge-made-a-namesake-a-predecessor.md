# After a restore, a replacement overwrote a namesake's texts

**Found by** a tester of the writes, a model, which compared networks with their restored copies. X and A shared a name, B replaced only A, and X was edited. After a restore, a replacement by X gave it A's title. No release had this.

**Cause.** A merge drops a listing's tombstones. The [fix for that](merge-lets-a-replacement-lose-an-edit.md) guessed by ranks alone which listings it had replaced.

**Fix.** A merged listing keeps the keys of those images, and takes over from no others.

**Cost.** 8 bytes for each, in backups and the catalogue. It keeps 16, so after a merge an edit of a further image counts as an unrelated listing's.

**Test.** `SparedNamesake.KeepsItsTextsThroughAMergeAndAReplacement`.
