# A bad sector under a backup ended `restore` with SIGBUS

**Found by** a reader of the manual, a model.

**How it showed.** A page of the mapped file that could not be read ended the command, without the file's name or the parts behind it.

**Cause.** Only peers handled faults of mapped files.

**Fix.** `restore` uses the same handler. A bad page reads as zeros, which the checksums call damage. If nothing of the file can be read, it is named before the signal. The peer's advice to delete the file is not given here.

**Cost.** None.

**Test.** `test_a_backup_whose_pages_fail_while_it_is_read_is_named`. It gets the fault by cutting the file short, and no real bad sector was tried under a restore.

**A hole in that fix,** found by reading by its tester, a model. A copied folder's log ends in zeros, so a bad stretch from a frame's start to the end would have restored short with exit code 0. Failed pages are now counted, and any makes the folder flawed.
`RealProcess.CountsAPageThatItReadsAsZeros` tests the count. No test has a page fail under a copied folder.
