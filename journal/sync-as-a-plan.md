# A sync that does not guess

## The problem

The first sync kept a log of what each path and inode had held, and worked out from it which picture had moved where. Eleven of its bugs were open,
and several fixes had caused the next bug. Read together, they had three causes:

1. **A rename left the old listing.** So one picture had several sets of texts, and several thumbnails.
2. **The network could not tell "removed" from "replaced",** nor which folder a listing came from.
3. **The cache held those facts,** and every gap in it was filled by a guess.

So a rename now moves the listing, the facts are [in the network](../docs/formats/sync-notes.md), and a doubt fails the file.

## The options

| option | why not |
| --- | --- |
| go on mending the cache | It cannot know a second machine, a restore, or what happened before it was lost. |
| the name is the key, and overwrites | Two folders with a `1.jpg` would erase each other, and a renumbering would shift every title. |
| keep old texts in the network | A removal must really erase a text. Only texts that the user overwrites can be lost, so a local undo file is enough. |
| find rescans by searching | No search finds a removed picture. |
| **a pure plan, with notes and looks** | chosen |

`make_plan(files, holdings, run, likeness)` lists each page, ends old names, replaces earlier images, and withdraws thumbnails. Each stage is saved before the next.
**A listing ends only if each of its texts lives on, or the command gives that text.** A rescan has two signs, its name and its look. If both agree, the sync acts.
If they disagree and it matters, the file fails. A look alone never ends a listing.

It is no shorter: the plan has about 1,200 lines, and reading, sending and reporting bring it to 4,000, against the 3,500 that it replaces. But the part that decides has no I/O, so it can be checked at 5,000 histories a second.

## What changed from the model

The rule was first a model of 185 lines of Python. Building it showed these holes.

| the model | what was wrong | now |
| --- | --- | --- |
| A note says that a tombstone was the sync's own. | A crash between the two made a move a removal, and the note had to name a version that survives a restore. | The tombstone says so itself. That also covers replacements over HTTP. |
| A name without a file ends once its picture lives on. | Deleting one of two twins ended its name, and with `--title` dropped its text. | Only a listing that is noted as `moving` ends. "A deleted file lost its name" is a new invariant. |
| A listing may rely on any copy for its texts. | History 9,445 replaced that copy in the same run. | It relies only on one that stays. |
| A document whose move broke off is in doubt. | Every such crash needed the user. | `moving` resumes it. |
| A page like both a listed and a removed one is skipped. | Whoever removed a bad scan of a page lost all its later rescans, with exit code 0. | It is in doubt. |
| A file given alone hands texts on only if it has one page. | A document's doubt could be settled only by overwriting the texts of all its pages. | The one page that came from nowhere takes them. An added page takes what all others have. |
| Bare descriptors are alike if they have one name. | A renumbered folder of them would be all doubts. | That holds only if neither picture is known from elsewhere. |
| "Give the file alone." | A new file in a subfolder would get another name, and no command removed just one listing. | `--folder`, `--under` and `--keep-out`. |
| Plan everything, then write. | A first sync would read each file twice, or hold all features. | A file on which nothing in the network bears is planned alone, and published at once. |

Two mistakes were the port's own. Those early plans shared one connection between threads, which a test of 60 large files crashed.
And results were first printed only after all writes. Every test passed, but two that kill a peer after 100 lines of output had stopped testing anything.

## Looks

A look is the 64 largest features at 128 bits each. Two are alike if 6 match within 22 bits and agree on one placement. These are simulated rescans; **real ones have not been tried.**

| pairs | alike | found through the index |
| --- | --- | --- |
| halves of photographs: slightly cropped and brightened; turned by 90° | 34 of 37; 34 of 37 | all of those |
| the same: laid down anew; a tenth cut off each side | 31 of 37; 30 of 36 | all of those |
| drawn pictures and forms, in the same four ways | 120 of 120 | 120 |
| unrelated pictures | 0 of 17,703 | 0 |
| other fillings of one form | 120 of 120 | 120 |

None of these pairs had 3 features exactly in common, which is the sign of damage. One comparison takes 18 µs, so 10,000 new pictures against 10,000 removed ones would take half an hour.
Hence the index, which compares only looks that share a 16-bit word of a matching mark.

## Checks

`SyncHistories` runs 30,000 random histories of 30 actions, and every history of up to 5 of 21 actions, against the real plan. Half of the random ones have looks that match by chance.
Files take turns at random, and after every write no text or picture may be lost unasked, and nothing removed or withdrawn may return. A second sync must change nothing, and the advice must help.
One run of 500,000 passed, in 98 s. Each of the 14 mutations in `tests/mutations/sync.toml` is caught, the slowest at history 3,290.
Two invariants are narrower than the model's: an added page may take a text that its whole document has, and a rotten picture that was published before the sound one may return.
Former ids, concurrent writers, the undo file and `remove FOLDER` are tested only on real peers.

The model had predicted a verdict for 358 older cases: 210 pass, 79 end in a doubt, 20 expect something that is gone, and 49 it could not judge. No case that it had passed met a new doubt or lost anything.
Those in `tests/system` are now gathered in `test_sync_*.py`, nearly all under their old names, and each runs with and without the cache.

## Cost

2,999 drawn JPEGs of 480 × 360, with 5 peers and the command on 3 cores of a busy machine. One run each, and the median of three for the unchanged sync.

| command | before | now |
| --- | --- | --- |
| first sync | 61.9 s | 65.4 s |
| unchanged sync | 0.50 s | 0.35 s |
| a new title for all | 6.3 s | 6.2 s |
| all renamed | 64.0 s, and the old names stay | 73.2 s |
| one listed file alone | 0.31 s | 0.24 s |
| `remove FOLDER` | 120 s | 123 s |
| one new file, after those removals | 0.39 s | 0.67 s |

Larger collections were not timed. Every publish reads the whole catalogue, and one with a new picture also the looks of all that was removed, replaced or withdrawn.
A removal reads each file again for its former ids. So does a folder's first sync, if the publisher has removals or withdrawals that no sync has noted.

### A million unchanged files

`sync_plan_cost`, one busy run each. The aim was 300 MiB and 10 s. Each row adds to the one before.

| | MiB that planning adds | s of CPU |
| --- | --- | --- |
| a copy of the holdings, and maps of the files | 1,106 | 32 |
| writes are tried out in place and taken back; sorted arrays find the files | 115 | 18 to 22 |
| files are visited in the order of the holdings, and images are hashed | 115 | 6.4 |

Over half of the second row's time was spent missing the cache in two trees. **The files and their listings themselves take 1.3 GiB**, so a whole sync misses the aim. It would have to drop an unchanged file as soon as it is seen,
but any file may be the twin or the rescan of a later one. The catalogue is also no longer held whole as JSON, which we did not measure.

## What no sync can know

- Files that hold one picture and swap names leave the folder as it was.
- A rescan under another name that looks very different is a new picture. So is that of a picture whose file was gone before any sync had noted its look.
- A retouched uncompressed file has the bytes of a damaged one, so it needs `--force`. Damage that changes the length and still decodes passes for a rescan.
