# Refusals in place of the sync's guesses

## The problem

Ordinary syncs lost pictures and texts, with default settings, no fault and the exit code 0. Before 0.6.0, 16 of 40 new bugs had been caused by mends to the guesses that were meant to prevent that.
Each guess asked what a thing *looks like*: a placeholder, a signature, a swallowed URL, a cut row. Each mend moved the line, and traded a loss for a refusal or the reverse.
The new rules ask whether the input *has two readings*, and if so refuse with the command that settles it.

## `--replace`

| was | is |
| --- | --- |
| An unlike picture replaced a listing unless it would take texts, or displaced several different pictures, or a URL's earlier picture came back | A file replaces an image unasked only if it has that image's look. Nothing is written for one that has not |
| A picture that had been replaced under its name stayed out for good | It stays out only if the replacement came from another folder or over HTTP |

The first draft raised the doubt only where the old image ends. The placeholder was by then listed beside the sound picture, and every sync after the outage would have failed over it. So the doubt comes before the listing, and an outage heals by itself.

Letting *every* replaced picture return was not taken: a stale copy of a folder would undo each correction. The note of the present image says which folder listed it, so no guess is needed.

At first a plain sync also published the returning picture. A tester, a model, put a folder back from a backup, and so got a scan listed beside its redacted copy. Without `--replace` that is now a doubt.
With it the scan returned at first, since `--replace` asks that the listing follow the file. But a mended file and a stale one are the same history, and a nightly sync always has `--replace`. So that is now the same doubt.
A sound file that follows a damaged one therefore takes one pasted command.

The check for damage of the same length stays. Under the second rule alone, a rotten copy would stand until someone noticed it.
Widening it to all files that share features was not taken, since each retouched PNG would need `--force`.

**Cost.** Overwriting a file by another work now takes one command, even if the listing had no texts. Nine of our own tests had done that unasked.
A local file's image that is also listed elsewhere with its texts still ends unasked, since that is all that shows a move between folders.

## Manifests

RFC 4180 does not settle this. The table with the unclosed quote is valid by it, with rows of equal width, and the sound table with a bare inch mark is not. So a stricter reader would refuse the wrong one.

| option | |
| --- | --- |
| Refuse every short row, as the standard does | Ends all cut rows, but spreadsheets do leave out last cells, and a file that is on the disk proves its row |
| Refuse every cell with a line break and a link | Refuses most museums' notes |
| **Refuse if the lines also make rows, with `--as-written` to confirm** | Chosen. No site or spelling of a URL counts, and nothing is fetched to decide |

Random tables of 2 to 6 columns in any order, with files and four kinds of URL. The notes are hard on purpose: a quarter of their phrases are links or pictures' names.

| of 20,000 each | 0.6.0 | now |
| --- | --- | --- |
| a swallowed row passes | 4,739 | 0 |
| a sound note of several lines is refused | 6,142, with no way round | 2,785, until `--as-written` |

A first version took a PDF's name for a picture's, and refused "See smith.pdf, p. 4". Of 46 ways in which spreadsheets and people save a table, none is misread, for files or for URLs with and without endings. The four that fail have a NUL, a Markdown fence, no rows or no bytes.

**Cost.** A manifest of URLs whose rows leave out last cells needs `--as-written` once two short ones add up to a row.

## Signed URLs

Five functions had counted which pictures moved in which run, and [five rounds](bugs/placeholder-at-a-signed-url.md) had left six shapes open. They worked from notes alone, and the network forgets the names of ended listings.
But the sync knows those names when it begins. It now compares the URLs with those, before it moves anything, and saves the run in which it had a doubt. All six shapes pass.

| option | |
| --- | --- |
| No guard, since a deleted picture returns with its texts | It is unfound for the whole outage |
| Refuse any sync that both adds and drops a URL | That is each night of an ordinary mirror |
| Put the deletion off to the next sync | Repeating a refused command would then run it |
| **Refuse if URLs have changed, and one is new, and one is missing** | Chosen |

**Cost.** A plain manifest in which one export has a rename, a new row and a dropped row needs `--force` once. So does each export with a new and a dropped row if the paths are signed, unless it has a `listing name` column.
A sync that broke off after it had published the placeholder left no trace of the doubt. So a sync with a new URL and a missing one now saves the doubt first, and takes it back once it has read every row. After such a break, a sound deletion needs `--force` too.

A placeholder still passes if no picture has changed its URL and no two new URLs show one picture. That input is one dropped row and one added row, and only the second option above would refuse it.
It would stop every mirror that follows the manual of 0.6.0, and teach its users a `--force` that turns off all guards.

## Moving twins

All new names were listed before any old one ended, so 60 identical files needed twice their room. Trying the failed files again was not taken: by then their old names have ended, and they could take another folder's texts.
Each file now ends one old name right after it has its new one. The random histories found at once that an unchanged twin must not do so.

| renaming 150 identical files, 3 peers on 3 cores | three runs, s |
| --- | --- |
| 0.6.0 | 20.1, 20.5, 20.0 |
| one file at a time | 44.2, 44.2, 44.1 |
| one at a time only if the image lacks room for all twice | 5.2, 5.1, 5.3 |

The second row was our mistake, as each write waits for its batch. The gain in the third is probably from the notes, which each twin had saved for all old names; it was not timed alone.

## The size

It did not shrink as hoped: `sync/` went from 6,630 lines to 6,662. About 380 lines of the sync and the manifest's reader went, and as many came for their replacements and the twins' turns. Five functions of guesses at signed URLs are one, and the doubts about placeholders are one for two. What remains in `list_file.cpp` is mostly about which texts a returning picture gets, and each clause of that has a story that needs it.
