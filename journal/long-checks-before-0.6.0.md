# The long checks before 0.6.0

Run by a fixer, a model, for the first time since [those of 0.5.0](long-checks-after-the-fixes.md). All ran at idle priority on 32 shared cores, at load averages of 70 to 220.
The figures are of a4ab321d. None of the checks showed a memory error or a race in `src/`, a loss or a wrong answer.

## Sanitizers

| | address and undefined behaviour | thread |
| --- | --- | --- |
| C++ tests | 1,925, which is all but the seeds, stress rows and models. One failed | the 483 of `runtime`, `transport`, `vision`, `extractor`, `storage`, `app` and `tools`. One failed |
| real processes, without the package's and `tests/system` | 890 passed, and 12 failed | 895 passed, and 7 failed |

Both C++ failures, eight of the 12 and one of the 7 were [faults of sanitized builds](bugs/sanitizers-stop-the-port-mapper.md), and are fixed.

The other ten were runs under load, and we put them down to starvation. Nine were of the promise check, where the commonest refusal was that the network was overloaded.
They missed expectations of progress, such as 20 publishes in a row, or never reached their later faults. They broke no other promise. In the tenth, a rolling upgrade, 3,590 of 3,789 searches were complete where 99.9% must be.
Under the address sanitizer they later passed on quiet cores, but for `test_merge_run`, which was not repeated. Under the thread sanitizer they have no verdict.

## Seeds and models

All 77 checks of the models passed. Of 4,125 seeds from 2000001, with 1.1 million acknowledged writes, four failed:

| seed | check | cause |
| --- | --- | --- |
| 2000329 | clean-up | new: [a rescued copy outstays its range's outage](bugs/rescued-copy-outstays-its-range.md) |
| 2000626, 2002506 | progress | a slow peer delayed a publish. Both are [a thin line](bugs/thin-line-is-suspended-late.md#a-first-holder-behind-a-short-queue), suspended late and only in some ranges |
| 2002892 | recovery | [full disks forgot a mark](bugs/full-disks-forget-a-mark.md): two of five were full, and a third came back old |

## Mutations

We ran 436, which is all but the one that is marked as redundant. Named tests noticed 429, and none by running out of time.
`tombstone-covers-nothing` is among those, but first had to be mended: its pattern still matched, and the result did not compile. `--check` cannot see that.

Seven went unnoticed, and each has a test now. The reasons are from reading, but for the first.

| mutation | tried against | why it passed | now noticed by |
| --- | --- | --- | --- |
| `lost-texts-undo-a-replacement` | all 1,686 tests | A finished replacement has a version of the present epoch, so the rule matters only between its two steps | `LostTexts.UndoNoReplacementThatHasTakenOnlyItsFirstStep` |
| `restart-forgets-overruled-copies` | all | not traced | `OverruledCopies.AreTheSameAfterARestart` |
| `uses-are-not-synced` | the likeliest 242, and more | The network saves each use too | `Tickets.AdmitNobodyWhileTheSponsorCannotSaveTheUse` |
| `rejoiner-brings-its-closing` | the likeliest 234, and more | The test's closing also expelled holders, which another rule refuses | `PartedLineages.APeerThatRejoinsBringsNoClosingThoughItKeepsEveryHolder` |
| `names-not-announced` | the likeliest 378, and its suite | The catalogue's entries follow too soon | `AfterRecovery.SuchAnImageCanBeRemovedByNameWhileItsEntryCannotBeSaved` |
| `cut-twins-not-counted` | the likeliest 556, and its suites | The ordinary lookups of that test are cut short too | `TwinSearch.IsIncompleteIfOneLookupWasCutShort` |
| `retirements-are-no-handovers` | the likeliest 451, and its suites | not traced. It [once failed](changed-tests.md) the test of an upload | `AHandoverAcrossRegions.CostsAProofFromBeforeItsNewsASecondFarClock` |

In four of them a second rule covered the first in the only test that it had. Only running the mutations shows that.

**What made it fit.** All the tests take about half an hour of CPU for one mutation. A script of our own ran eight copies, and ordered the tests by the words that they share with the rule,
by which suites had noticed other mutations of the same file, and by their speed. Within 150 s of tests, that settled over nine in ten. The 22 mutations of headers took up to 16 minutes each, mostly to build.

## Again, on the peers of bd523595

| check | result |
| --- | --- |
| a tester's record of 49,591 requests, on 4, 9 and 104 peers | Only known issues showed |
| the 148 scripts of the bugs of 0.5.0 | 133 passed, and so did 147 controls. One needs a virtual machine and did not run. The 14 others show known issues: 13 of lasting `busy`, and tombstones that stay |
| 5,000 seeds, 1,593 from 3000001 and 3,407 from 4000001 | No loss or wrong answer. A slow peer held up a publish in [4000031](bugs/first-holder-without-a-vote-is-no-judge.md), [4001703](bugs/thin-line-is-suspended-late.md) and [4001981](bugs/witness-reports-a-slow-machines-queue.md) |
| 52 wide seeds from 3100001, and 80 uneven ones from 3200001 | passed |
| 271 mutations, with all those in files that had changed | all noticed |
| address sanitizer: 663 C++ tests, and 942 on real processes | No report. Three failed: two were starved, and one saw sources that had changed since the build |
| thread sanitizer: the same 942 | No report. Two failed, one for each of those reasons |
| the upgrade from 0.5.0 with data, and a search with the installed package | passed |

These shared their cores with other work. Seeds, most of `tests/system`, and the DHT's unit tests under the thread sanitizer did not run with a sanitizer.

## On the final peers

Four more fixes changed the peers, the last in d3701d69. These ran at 1b68479c, after which only the reading of manifests and IIIF bodies changed.

| check | result |
| --- | --- |
| the same tester's record, with new seeds: 52,886 requests on 7, 9 and 104 peers | Only known issues showed |
| the 148 scripts of the bugs of 0.5.0 | The same 133 passed, and 146 controls. One control showed [tombstones that stay](bugs/tombstones-never-expire.md#without-a-new-holder), as it does without those fixes |
| 5,000 seeds from 6000001 | No loss or wrong answer. Two failed |
| the upgrade from 0.5.0 with data, and a search with the installed package | passed |

We read the faults of the two seeds, and traced neither further.
- In 6000763 a machine could send only 1,000 bytes a second for half a minute. Several peers still had removed images' records 32 s later. No answer showed them.
- In 6003978 four peers did not become ready after two power cuts everywhere, beside two full disks, an old one and a wiped one. That looks like the known issue of small networks that need `recover` after a power cut.

The mutations and the sanitizers did not run again.
