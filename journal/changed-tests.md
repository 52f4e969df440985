# Tests that changed with the fixes

A test that is itself wrong may be replaced only by one as strict. A model that did not write the changes read every test that lost or changed a line
between 9d7d5af and 0f12b63, and the testers' scripts that changed. The verdicts are from reading, except where a run is named.

## Existing tests

No fault test had a limit, a timing or a seed loosened.

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| promise check | A write ends when its client hangs up, and no longer runs for ever. The workload gains abandoned removals, so a seed draws other requests. Its faults are the same. | The old rule allowed [late writes](bugs/K1-late-write-overrides.md). | stricter |
| simulator | Recovery also needs two machines. Uneven runs are separate, and the old seeds draw as before. | new checks | stricter |
| `ACodeSharedByThousandsOfImagesIsSampled` | All others must be found, where over 4,950 were enough. | It allowed [hidden postings](bugs/common-code-hides-other-postings.md). | stricter |
| `OrdinaryFilesKeepTheIds…`, damaged membership, released data, `voting.pml` | more cases | | stricter |
| `a_sync_does_not_bring_back_what_was_removed` | A rescan of a removed file is skipped. | It asserted [a bug](bugs/replace-brings-back-removed.md). | stricter |
| `a_rescan_in_a_new_folder_replaces…` | Deleted. `a_namesake_stays_even_if_it_looks_the_same` asserts the opposite. | It asserted [a bug](bugs/replace-removes-a-look-alike.md). | as strict |
| `MatchesRowsToFilesOrSaysWhyNot` | The row with the exact path wins. | It asserted [a bug](bugs/row-of-a-deleted-file-wins.md). | as strict |
| `StopsAProcessAtTheTimeLimit` | The limit is on CPU time. A sleeping process is `busy`, in a second test. | It asserted [a bug](bugs/paused-peer-blames-the-picture.md). | as strict |
| `NamesAMappedFileThatCannotBeRead` | Only a file that is read unchecked ends the process. Three new tests have the other cases. | It asserted [a bug](bugs/read-error-ends-every-start.md). | as strict |
| `FrozenDisk.SilencesThePeer…` | Datagrams stop, and the thread runs on. | It asserted [a bug](bugs/stalled-disk-hangs-requests.md). | as strict |
| `FrozenDisk.TakesOnlySoMuchMemory` | It asserts that datagrams stop at 4 MiB, and no longer that the writer waits. | the same | right, but looser: nothing bounds what the peer itself still appends |
| `ProposerReportsAResignation…` | The proposer is a witness. Its times are the same. | A restarted holder now waits 3 s. | as strict |
| end-to-end picture files | Each test has its own pictures. | A removal now outlasts a rename, so one test's reached the next. | as strict |
| `the_right_to_found…`, `leaving_test`, `one_decision_test`, `config_test`, HTTP server, fixtures, page | a checksum, message types, names, a wording, helpers moved | new interfaces | as strict |
| mutations | Patterns follow the code, and none is gone. All 152 matched once at 351dc0c. They were not run for this check. | | as strict |

## The testers' scripts

| script | what changed | why | verdict |
| --- | --- | --- | --- |
| [racing replacements](bugs/racing-replacements-are-busy.md) | One success of 64 is enough, if the others name their rivals. | They take turns. | **looser**, like the manual. The original demand is now an expected failure. |
| [two old disks](bugs/two-old-disks-fork-the-network.md) | A peer is off for 60 s, not 35, and writes may then be refused. | The fix refuses them. | As strict on loss: it still fails on 9d7d5af. **Looser** on service: the original got no write in 90 s with three of four peers up. The test now runs both times. |
| [Python's `replace`](bugs/python-replace-removes-other-works.md) | It accepts a refusal, and tries one more call. | The fix is a refusal. | as strict |
| [shared key](bugs/K3-shared-key-hides-an-image.md) | It accepts a refusal of the second image, which must then be absent. | The fix is a refusal. | as strict on loss; that image cannot be published |

## `tests/bugs` against the scripts

These were weaker than their scripts. The same model tightened them, so nobody else has checked that. Each passed once afterwards.

| test | gap |
| --- | --- |
| near twins, retouched copies, parts, few keypoints, odd first images, flipped postings, a word in mid-split | `busy` or an error passed for a right answer. |
| newcomers after `recover` | It left out their publishes, which were the loss. |
| a newer vocabulary | It left out the audits. |
| two old disks; the largest machine | They could pass with no acknowledged write to check. The first did. |

Three variants of scripts have no test: a network that shrinks from 364 peers, a damaged disk beside swapped addresses, and a replacement that its deadline cuts short before an edit.
The alert for damage has no test in the repository. Without root, all of `tests/bugs` is skipped.

## Promises that became weaker

| page | now |
| --- | --- |
| [HTTP](../docs/http.md) | Racing replacements no longer all succeed. The second image of a key is refused. Features, arrays and concurrent reads have new limits. |
| [suspension](../docs/suspension.md) | Going down to three voters takes 45 s, not 20, and a second death then stops writes until an operator acts. |
| [placement](../docs/placement.md) | If all machines but one are full, publishes are `busy`, and removals and edits of texts are saved on that one alone. |
| [guarantees](../docs/guarantees.md) | Only one old disk is allowed while a peer from a network of 3 is away. A restore needs every former member's folder put back or emptied. After a restart of all, every write waits for the range of key 0. |
| [commands](../docs/commands.md) | After `recover`, a sync puts back lost postings only without its cache. `--replace` leaves a rescan's original in another folder. |
| [vocabulary](../docs/vocabulary.md) | Only the newest tombstones are handed over, so a late posting may stay on disk until a search meets it. |
| [matching](../docs/matching.md) | Of TIFFs, only those with Deflate are said to have a checksum. Sparse ones are refused. 92.8% of edited forms are called copies, where 95.1% were. |

## From 0f12b63 on

A reviewer of the tests, a model, read every test, check, model and mutation that lost or changed a line from 0f12b63 to 7cd1ae6, and also those that were both written and changed in between.
It wrote none of the changes. The review ends at that commit. The verdicts are from reading. All 171 mutations match the code once, and none was run for this check.

| test | what changed | why | verdict |
| --- | --- | --- | --- |
| `removed_images_leave_a_holder_with_a_slow_disk` | Images have 48 or 300 descriptors, where they had 100. The limit is still 60 s. | 300 was an expected failure until [its fix](bugs/K7-removed-data-on-suspended-holder.md). | stricter |
| `RemovalBesideASlowDisk.*` | One test, in its first form: the disk stays slow, and no posting may remain. | The two allowed that bug. | stricter |
| `test_frozen_clock.py` | The clock leaves out 10 s, not 9, so less of the lease has run out. | shared with a new test | stricter |
| `64_racing_replacements…`, bad lines, full stores, grey TIFFs, HEIC, 30 copies, a broken-off removal | They are no longer expected to fail. Their limits are the same. | fixes | stricter |
| `ThoseWhoseTurnDoesNotCome…` | The racers name the images that they replace. | Plain ones now all succeed, which a new test demands. | as strict |
| `MoreExcludedCopiesThanALookupReturns…` | The copy must be found among 300, and `partial` is due among 1,600. | The limit rose. | stricter |
| `Spread.NoWriteIsSavedOnOneMachine…` | 200 entries, not 20, and each deletion must reach a second machine. | An empty range now [gets its copy](bugs/removals-saved-on-one-machine.md) on a full peer, so the count of 16 needs data in all. | stricter |
| `Voters.APeerThatCannotSync…` | Among four or five it must keep its seats. Six peers are added. The restart of all must still work. | Losing the seat was a bug. | as strict |
| `LostRange.IsRebuilt…` | It compares the lineage's root, not its digest. | A recovery of key 0 now adds a mark, as a restart of all does. | Stricter for 10 peers. **Looser** for 60, where it allows a mark. A new test demands that mark. |
| `FrozenDisk.*` | They ask whether the disk has stalled, and no longer whether datagrams stop. | A stalled peer's [searches pass](bugs/stalled-disk-hangs-requests.md). `StalledDisk.*` has the silence. | As strict. A test on real peers bounds the memory again, which closes the gap above. |
| `test_stalled_disks.py` | Publishes have 1,000 descriptors, not 2,000. A wait of 5 s after the founding came and went. | Those of 2,000 were all refused. The wait avoided [a bug](bugs/saving-the-membership-waits-for-a-stalled-disk.md) that is fixed. | stricter |
| `rescanned_pages_keep_their_own_texts` | Only the withdrawn page may lack its thumbnail. | It asserted a bug. | as strict |
| `the_right_to_found…` | The folder whose right expires is a new one, not a copy. | A copy now has no right at all, so the expiry would go untested. | as strict |
| a quote cut short, the cache of the last release, copied folders, `Signal`, `ConfirmationRules` | a second bad line, other lines of the cache, more cases | | as strict, or stricter |
| `ForcedRecovery.ThatWasCutOff…` | Seven peers, not five. Where the others only waited 40 s, the missing peers now turn up. | An invitation [lasts while ranges are stuck](bugs/unfinished-recover-splits-network.md), or a survivor that restarts is shut out. | **Looser.** The reviewer put back five peers beside seven. A recovery that was cut off may now take effect where the others only waited, so a new test demands one network and no loss there. All pass. |
| the door, background retries and turns, silent holders, the read-back | Their [old forms](bugs/K27-loosened-tests.md) are back. The door's counts and its step of 1 ms are those before cca8ba5. | | stricter |
| a backlog of 400 writes, writes to a silent peer, `lost_and_capped` in 60 s | Their old forms are back as expected failures. | The system does not meet them. | Stricter than before, but **not met**. Only the named figures are excused, by any amount. |
| a peer of 1,000 sheds a fifth at 50 ms; `Congestion` and `QueueGauge` | They stay deleted. | Their rules and classes are gone. | **Looser.** What stands in for the first has 120 peers, and is an expected failure. Nothing tests a founding's extra time by its size. |
| `voting.pml` | It leaves out restarts that lose nothing, and adds votes that are not saved. | Such a restart only lowers counts, and no quorum is met by lower ones. | stricter |
| `leases.pml` | A voter also renews after it has accepted an epoch that keeps the holder. | The code does. | stricter: more runs, and the same claims |
| mutations | Patterns follow the code. None is gone, and 19 are new. | | stricter |
| `stress_tests` | Each row is a test of its own for ctest. | They run side by side. | as strict |
| promise check, simulator | Without `--wide`, the same seeds draw the same faults and requests. | new checks | as strict |
| the same, with `--wide` | An edit that overlaps a replacement may keep its listing. The simulator does not look up each posting of near twins. `lone_recover` takes a holder, not a newcomer. | The edit may count as the later write. Twins fill each other's lookups. A newcomer may have nothing to rebuild. | These are the bounds of new checks. No old case falls under them. |

### Expected failures and known issues

Only an `assert` counts as the expected failure. Those of the power cut and of slow disks everywhere would also have excused a crashed peer, that of the rotten file a wrong id, that of four peers a lost image, and that of the restore searches that stay `busy`. They now raise another error for that.
The test of slow disks still excuses any length of outage, so only the simulator's `SlowDisks` test would see its partial fix undone.

The reviewer added these tests, and nobody else has checked them. Each ran on real peers.

| known issue | test |
| --- | --- |
| removed postings on a bad line | `test_bad_lines.py`, expected to fail |
| a rotten file without the cache, or as BMP | `test_broken_downloads.py`, expected to fail. Without the cache it takes `--name-prefix`, since a plain sync then keeps the sound image. |
| a picture that is rescanned and renumbered | `test_rescanned_and_moved.py`, expected to fail |
| removals while all but two peers are full | `test_full_stores.py`, which may fail. It passed 5 runs of 5, so it has not been seen to show the bug. |
| one slow peer of three, or two of four | `test_bad_lines.py`, which **passes**. Going on without them would break promise 1, so it demands `busy`, no wrong answer, and writes once the lines are sound. |

These have no expected failure: a slow peer during an overload, a large network's copies after a partition, a removed picture's rescan without the cache, a holder that misses a very large removal,
a network of four that has lost a peer for good, three missed folders at the restore of more than four peers, and a form or another shot that is called a `copy`. All but the first have one for a neighbouring case.

After that review, f04db77 changed the tester's test of `recover` on a full disk. It had let the first `recover` succeed, and now needs it to fail with the cause, and the second to lose nothing.
The lead, a model, who wrote neither, finds it as strict. That test once failed in its teardown, when `umount` found the disk busy after all its checks. The cause was not found, and the teardown now unmounts lazily.
