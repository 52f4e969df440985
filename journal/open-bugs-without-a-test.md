# Open bugs without a test

Most [open bugs](../docs/known-issues.md) have a test that is expected to fail, and that names the bug's file in [bugs](bugs). These have none.

| why | bugs |
| --- | --- |
| It needs the programs of 0.5.0, which the tests do not build | Racing writes beside it, a `recover` with it, its cut or damaged logs, its `restore` of blocks, a merged listing that is handed in to it, and `lost` listings beside its holders |
| It needs data of level 1, which no peer writes any more | A merge that takes [all texts from one side](bugs/merge-takes-all-texts-from-one-side.md) |
| It needs thousands of peers | The overload of a large network, and the partial searches among 12,000 peers |
| It was seen once, and there is no recipe | Two replacements that left no thumbnail, stray postings after long suspensions, and the untraced stalls |
| A test was tried, and did not show it | Four frozen machines in two regions (five simulated layouts). Moved postings of a forgotten word (one try). Both sides stuck after an unfinished `recover` (152 timings). A healthy peer of four that is suspended, and the disk of 0.5 s (three seeds each) |
| The tests require today's behaviour | Identical files that swap names, stewards by majority, and stubborn holders |
| Nobody wrote one | One full peer that fills the others, and a stuck split. A hung disk, and a bad sector under `vocabulary`. The minutes after an overload. Routers' leases and renewals. Sound rows that fail as cut or as badly quoted, and a row that is cut in two cells. A sync that believes one holder's removal. A text that is cleared during a move that breaks off. A file that returns during `--delete`. Bad pages in tiny logs. Tombstones at an idle peer. Sound peers that are called slow after deaths. What is left of the bugs of `leave`, of guests' deputies and of the metrics. TIFF pages of 0.5.0 over HTTP Requests that a peer [drops as it changes its role](independent-check.md#finds), which `check stale` excuses. |

Where one line of the known issues has several variants, often only one of them has a test. Missed targets have their benchmarks.
