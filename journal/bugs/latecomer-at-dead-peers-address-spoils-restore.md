# A latecomer at a dead peer's address still spoiled a restore

**Found by** a tester of the fixes, a model, in the first version of [lineages](restore-then-later-peer-returns.md).

**Cause.** A peer believed whoever answered its own call. I had guessed that a restored peer calls only the backup's members, but it also calls addresses that others have taken since.

**Fix.** A folder with data believes such a stranger only if that is confirmed. A latecomer that was stopped for the restore is not.

**Not covered.** A latecomer at such an address that runs through the restore, against the manual.

**Cost.** A peer whose folder is so old that it knows none of today's peers waits until they serve again. If a restart of all needs its vote, its folder must be emptied.

**Tests.** `Latecomers/Restore.LatecomersAtAddressesThatAreCalledChangeNothing`, which I saw fail without the fix, and `tests/system/test_lineages.py`.
