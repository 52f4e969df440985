# A peer deleted sound store files that it could not read

**Found by** the tester of the storage, a model.

**How it showed.** Four peers were started once by root, and then by their user again. Each warned that it could not read its new log,
started, and deleted its whole store within seconds. A low limit on address space did the same to whatever did not fit.

**Cause.** `FolderDisk::map` gave null alike for a missing file and for `EACCES`, `EMFILE` or `ENOMEM`. The store took the files for
missing, and its first checkpoint removed all that the empty manifest did not name. Unlinking needs only the folder's permission.

**Fix.** `Disk::map` and `Disk::list` have three outcomes: null means "no such file" and nothing else, and a failure is the exception
`UnreadableFile`. Left alone it ends the start, with the file, the cause and advice. That covers the store, the vocabulary, the saved
addresses and the founder's roster without a line in any of them. A link to a disk that is not mounted counts as unreadable too.
A running peer maps a file in three places, and each can do without: a new store file counts as not written, the vocabulary keeps its
centres in memory, and the watch on the peer's address has no helpers for one round.

**Not taken.** The tester proposed one check of all files at the start. The store maps each file a second time and keeps those
mappings, so a limit on memory would have passed the check and still lost the files.

**Cost.** A peer with an unreadable file stays down until its operator acts. None in speed.

**Tests.** `StoreDamage.AFileThatCannotBeReadEndsTheStartAndIsLeftAlone` refuses each mapping of a start in turn, and
`RealProcess.DoesNotTakeWhatItCannotReadForMissing` tries the real disk. Both failed with null in place of the exception.
`StoreDamage.ANewFileThatCannotBeReadIsWrittenAgain` guards the running store against the new exception.
