# A lasting read error ended the peer, perhaps at every start

**Found by** the project's own review; docs/storage.md stated it as a limit. The tester of upkeep, a model, then showed it on real peers: one bad
block ended a peer at each of 8 starts.

**How it showed.** With a loop device made shorter than a file on it, or a mapped file cut short, the first read there ended the process with SIGBUS.

**Cause.** The kernel has no other way to report a read error on a mapping.

**Fix.** The handler reads the page again past the cache (`O_DIRECT`), for up to a second. If that works, the bytes take the page's place. If it
does not, but the first, middle or last page of the same file can be read, the page is damaged and becomes zeros. The checksums then
find it, and the usual repair follows. If nothing of the file can be read, the process ends as before, and the file stays.

**Wrong turns in the design.** Zeros for every failed page would turn a minute's outage of a disk into the deletion of the store, on all
peers of a machine at once. A limit on the number of failing files still loses the first few, and one of those may be the log with the
manifest. Hence the test within the file. The vocabulary's mapped centres are read without a checksum, so they never get zeros; that file
is written anew at each start.

**What remains.** A bad sector under a file of a single page, or under all three probed pages, still ends each start. The message names the file
and says to delete it. The same holds on a file system without `O_DIRECT`.

**Cost.** The peer waits for a second at the first bad page of a mapping.

**Tests.** `BadDisk.GivesZerosForAStretchThatStaysUnreadable` and `ThinDisk.GivesZerosForWhatIsCutFromAMappedFile` ended by SIGBUS without the fix.
`BadDisk.EndsTheProcessIfNothingOfAFileCanBeRead` holds the other side. They need root. `RealProcess.NamesAMappedFileThatCannotBeRead` expected
the crash of any file that is cut short, and now expects it of one that is read unchecked.

**Expected to fail.** `BadDisk.GivesZerosThoughNothingOfAFileCanBeRead`.
