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

## The rules in 0.7.0

### Syncing

To resume or to sync, give the same command again. It compares your files with your listings, by picture and by name.
`--dry-run` shows the plan. Without the token it knows no renames or rescans, and a file that may replace or continue another picture fails.
If no peer answers, it shows only the names and texts, and with `--replace` it fails.

| the file has | the sync |
| --- | --- |
| a listed picture, under its name | changes only the texts that you give, and puts back a listing that the network has lost |
| a listed picture, under a new name | moves the listing, with its texts |
| a new picture | publishes it |
| a copy of the picture that has its name, such as a rescan, with `--replace` | also ends the earlier image, and takes over its texts. You can give `--replace` later |
| its earlier picture again | fails, since the file may have been mended, or be stale and undo a redaction. Give it alone with `--replace` to put that picture back, or run `mosaic remove ID --under NAME --keep-out` |
| a picture that you removed, or its rescan under that name | skips it. So too a picture that was replaced under that name from another folder or over HTTP, by one that this file has never had |
| a picture to which an upgrade [gives a new id](../docs/matching.md#ids) | moves the listing to that id |

**A sync never drops a text, unless you give another.** A withdrawn thumbnail stays away
through renames and rescans, until you give `--force` without `--replace`.

**`--delete` removes the folder's listings whose file or row is gone.** Without it, the sync only names them. A file that returns, or its rescan, gets the texts
back, unless `mosaic remove` has erased them. A listing stays, with the commands that settle it, if:

- another folder or manifest has synced it too, and has not deleted it. If that one has only moved or been renamed, add `--take-over` once. A manifest then also answers for the other rows of one whose files it mostly has;
- its URL, or its file and another, show a picture that you keep out, which may be a placeholder;
- another file has its look and lacks its texts, as a copy or a renamed rescan may. A file that cannot be read is judged by its listing. The exit code is then 1.

The folder is read again just before, so a file that is hidden or has come back keeps its listing. If any row is bad, only missing files count.
Nothing goes if a subfolder cannot be read, or if the manifest has changed meanwhile or has no lasting path, as with `<(export)`.
It takes `--force` if over half of the folder's listings would go, if one lay in a subfolder that is now empty or a link, or if an unlisted file cannot be read.
Pictures that came after that half went missing do not count, since they may be another disk's. Beside `--delete`, `--force` does nothing else.

A URL that changes with each export does not say which row it stands for, so a placeholder there looks like a dropped row and a new one. It therefore takes `--force` if a picture is missing, a new URL is blank or
has a new picture, and either another picture has changed its URL or several new URLs have one picture. It also does after a sync that had a new URL and a missing one, and broke off before it had read them all. A `listing name` column avoids that. So does a path that one URL alone has and keeps; its listing stays, and is named, until that yields a copy of the picture.

**In doubt, the file fails.** Nothing is lost, the others go on, and the message has the commands that settle it:

```console
$ mosaic publish scans --replace
failed: scans/box/7.tif: it is no copy of the earlier image of this name, and may be a placeholder or damaged, so 88d1… stays.
If that is in another folder, sync that first. If this file takes its place, run `mosaic publish scans/box/7.tif --folder=scans --replace`.
If it is to go with its texts, run `mosaic remove 88d1… --under=box/7.tif && mosaic publish scans/box/7.tif --folder=scans`
```

That happens if:

- `--replace` would end an image of which the file is no copy, unless that has moved to another file. A placeholder is such a file;
- `--replace` or `--no-thumbnails` would touch another image that no sync has seen;
- a new picture has the name or the look of one that you removed, or only the look of a deleted one whose texts it lacks;
- a returning picture lacks the texts of an older one with its look, which was deleted along with it;
- a file has its replaced picture again;
- one picture has two sets of texts;
- a document has lost a page;
- the file may be damaged: it has its old length, and is no new scan. A retouched TIFF or a turned photograph can seem so too.

To say "yes, this one", give the file alone. That also publishes what you had removed. `--only-page ID` limits the yes, and the texts that you give, to one page of a document. A file that may be damaged needs `--force` too,
which for a folder says yes to every file. To say no, remove the picture that you do not want, or put the sound file back.
A picture that no sync has seen may be another folder's, even if it shows the same work. It is replaced, or loses its thumbnail,
only if you give its id to `--earlier-scan`, or chose its name.

**Each folder has its own listings.** A sync leaves those of other folders and machines alone, unless it has the same picture under the
same name. If another folder has synced that since, it stays for that one, and `--replace` only hands on its texts. A folder is known by its path and the host's name. So sync one that has moved before you change its files, and give a container a fixed host name. If you chose the name, by `--name`, `--name-prefix` or the
manifest, `--replace` works from anywhere, unless the manifest gives that name to several files.

**A rescan is known by its look.** One that looks very different, under another name, is a new picture. Fillings of one form look
alike, so once you have removed one, each new one is in doubt. Files that hold the same picture cannot be told apart: if they swap names,
the texts stay with the names. Each page of a document is judged alone, and an added page takes the texts that all the others have.

**Overwritten texts are saved** as a manifest in `~/.local/state/mosaic/undo`, and the command names it. Give it to `--manifest` to put
them back, from that folder so that it does not count as one more manifest of its URLs. A URL fails if it is no longer listed with its picture, or has a new page. Delete it if a text was secret. Texts of single pages are in it too, but their rows fail, since a manifest speaks for whole files.
A file whose texts cannot be saved fails. `XDG_STATE_HOME` names another folder in place of `~/.local/state`.

`~/.cache/mosaic` only saves time, and you may delete it. What a sync must remember is
[in the network](../docs/formats/sync-notes.md). A publish reads its own folders' listings, and all that you have removed, renamed or withdrawn. With `--no-thumbnails` it reads your whole catalogue.

### The manifest

```csv
file,title,url,rights
prints/0042.tif,"The Great Wave, first state",https://example.org/42,CC0
```

| column | other headings | holds |
| --- | --- | --- |
| `file` | `file name`, `file path`, `path` | the path from the manifest's folder, from the published one or from a folder above it, or only the file's name if no other has it |
| `title` | | |
| `url` | `link` | |
| `rights` | `licence`, `license`, `copyright` | |
| `listing name` | `name`, in lower case only | the listing's name, such as an accession number |

**Only files that have a row are published.** The others are named as skipped. `file` and one other column are needed.
A column that is left out changes nothing. An empty cell takes `--title`, `--url` or `--rights`, and without that
clears the text.

Headings such as "Object Title", "Image File" and "Rights Statement" are understood too, and a plain heading wins over
them. The command names the columns that it does not use. A museum's "Name" column is one of those, since it usually holds a
kind of object or its maker. For the same reason, a column `name` counts only if its values all differ, and `--replace` removes
nothing because of it. Call the column `listing name` for that. Even then, `--replace` refuses a name that several other images have.

Cells may be separated by commas, semicolons, tabs or bars. Title rows above the headings, empty rows, other columns
and Windows paths are fine. The text is UTF-8 unless `--encoding` says otherwise; Excel's plain "CSV" is usually
`windows-1252`, and its "Unicode text" is `utf-16`. `shift_jis` stands for Windows' kind, `cp932`.
With such an encoding, a line that is also valid UTF-8 is refused with both readings, and `--only-encoding` confirms the sheet.

The tables that commands write have a space or an invisible word joiner (U+2060) wherever a spreadsheet might see a formula. The joiner also protects a text's surrounding
spaces and carriage returns. `--manifest` takes these out again, and `--json` has the exact texts.

The table is read as RFC 4180 says, but a row may leave out its last cells. Nothing is published if it could be misread: wrong encoding, UTF-8 rows among those of another, an unclosed quote, a cell under no heading, or a second row of headings in another order.
Two slips give a table that the standard reads too, so these are refused with their lines until you add `--as-written`:

| the table has | and may lack |
| --- | --- |
| a quoted cell of several lines, which are also rows with files | a closing quote, in whose place a later row's inch mark stands |
| a short row of a URL, which fits into the cells that the row above leaves out | quotes around a text that has a line break before a link |

A row that fits no file or several, contradicts another, or is for a file that the folder hides or only links to, counts as a failure with its line number, and the rest go on.
A line that names no file fails together with the row that it may have been cut from.
The row of a deleted file does not pass to a namesake in a subfolder.
A row whose path from the manifest's folder leads to a file is for that file alone, however the accents in either are encoded. Of two rows for one file, the one that gives more of its path is used. If they give as much and contradict each other, neither is.

### Pictures on the web

```sh
mosaic publish --manifest urls.csv --replace --delete       # its `file` column has http or https addresses
mosaic publish --iiif https://museum.example/iiif/collection --replace --delete
```

The command fetches them with libcurl, six at a time and up to 1 GiB each. No peer fetches anything. One that cannot be fetched fails, and keeps its listing.
A busy server is tried three times, and one that limits the rate for as long as it serves other URLs. After six timeouts in a row, each URL gets one try until the server answers. If it asks for a wait of over a minute, or still asks for one after a minute of failures, its remaining URLs fail at once.
`http_proxy`, `https_proxy`, `no_proxy`, `SSL_CERT_FILE` and `SSL_CERT_DIR` apply, and `.curlrc` does not. A cookie lasts for the redirects of one URL. A password belongs in the URL, and follows redirects while they keep its scheme, host and port. That of `--iiif` also goes with the links to the same scheme, host and port.

The cache keeps each picture's features, so it is fetched again only if its `ETag` has changed, or else its `Last-Modified` or length, for which the server must answer `HEAD`. `--force` fetches all.
A URL leaves the cache when its manifest drops it, or after 40 days without use.

**Neither a manifest's row nor a public host can point into your own network**, be it by a redirect or in a IIIF document. Such a picture fails, unless you give its host to `--allow-host`.
Only a network that runs on loopback, as a [local cluster](../docs/testing.md#clusters-and-load) does, takes rows with loopback addresses without that.
Your network is all private addresses and this machine's subnets. Behind a proxy, a host that this machine cannot look up needs that option too.
So does one whose address may stand for any host (6to4, Teredo, `64:ff9b:1::/48`, `198.18.0.0/15`), and it counts as public when it points elsewhere.

Unless a row gives a `listing name`, the URL is the public name. A password is left out of it, and a query is replaced by its hash.
`--iiif` reads manifests and nested collections of versions 2 and 3. It takes each canvas's picture, with all values of the label's first language that has any, and the homepage and rights that stand nearest to the picture. A title or rights over the limit are shortened, and such a link is left out. Of a choice it takes the first picture, and tries an SVG last. Of several licences it takes as many as fit.
If a canvas shows a rectangle of a picture, only that is fetched, from its image service. Any other part fails, as does a picture that is given different rights in two places.

`--delete` removes no URL's listing while any row or document is bad. A document is bad if it is over 64 MiB, is a manifest without a canvas, is a collection whose pages name fewer members than its `total`, or has a collection, canvas or annotation
whose contents are left out, or shows something whose type is neither a picture nor another known medium. An empty collection or a blank page needs an empty list. An embedded collection may be abridged, so if it has a URL of its own, that must answer.
