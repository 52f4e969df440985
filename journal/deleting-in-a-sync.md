# Deleting in a sync

## The problem

A work that a museum deleted from its folder and its manifest stayed public, and the [sync](sync-as-a-plan.md) did not mention it.

## Which ending

A listing can end as *removed* or as *replaced*, and a sync keeps either out for good. Neither suits a mirror. Someone who moves a box of scans away for a
night expects them back in the morning, and would get "skipped" for each.

| option | |
| --- | --- |
| end it as removed | Also puts every lookalike in doubt. |
| a third kind of tombstone | Changes the records, the merge and the backups, for a fact that only the sync needs. |
| **end it as replaced, after a flag in its note** | Chosen. The removal is tied to the version that was read, so an edit that overtakes it stays. A later `mosaic remove` still wins. |

A note is saved before its listing. So the flag must outlast the returning file's note, and is cleared only once the listing is live. Otherwise a
sync that broke off between the two would skip that file ever after.

The texts and a withdrawn thumbnail stay in the note. So the next sync undoes a wrong deletion.

## Which listings

Deleting comes after the plan, since until then a renamed file looks like a missing one. It takes the listings that the notes give to this folder,
and whose name no file has. It spares two kinds:

- The picture of a file that failed or is in doubt. That file may yet take over its texts.
- A file without a row, while any row is bad. A typing error in the row would otherwise unpublish it.

At first no failed file stopped the deleting, since one picture without features fails each night. Someone who had not written it then found these:

| what happened | now |
| --- | --- |
| A file was renamed and damaged, and its listing went. | An unlisted file that cannot be read stops it, unless it merely has no features. |
| A subfolder's disk was not mounted, and all its listings went. | An empty or linked subfolder stops it. This needs names that are paths. |
| `remove --name` of a deleted file succeeded without a tombstone, and the picture returned with its file. | It writes one. |
| Two folders shared a listing, or two manifests a folder, and one deleted the other's. | See below. |

## Only what can come back, and only what nobody else has

Four losses remained: another folder's listing, a second manifest's listing, the texts of a file that returns, and those of a renamed rescan.
They had one cause. Every other step of a sync ends a listing only if its texts live on, and `--delete` was exempt. It relied on a local undo file, which
needs the path of a file that is gone. So it now follows the same rule: **a listing ends only if every source that had it has let go, and its texts stay where its next picture will find them.**
Sixteen cases in `tests/end_to_end/test_mirroring.py` failed before that.

| question | options | chosen |
| --- | --- | --- |
| Who has a listing? | The last to sync it: the loss. The first: the same loss, the other way round. A flag "shared": nothing could ever clear it. A claim for each folder and manifest | Claims, about 25 bytes each |
| Is another claim stale? | Look for its folder on the disk. But a folder that has moved looks like a disk that is not mounted, and another host cannot be seen | Keep the listing. `--take-over` settles a whole folder at once |
| Does a claim go when its file does? | Then the sync would name the kept listing only once, and `--take-over` could not find it | It stays, as lapsed |
| Where are the texts kept? | The undo file is local, and no plan reads it. The tombstone is public | The encrypted note, whose limit rose to 8 KiB for the longest texts |
| A renamed rescan | Handing texts over by look alone gives them to another filling of the same form | Keep the listing, and print the command that gives the texts. If it was deleted earlier, the new file is in doubt |

`--force` overrides neither doubt. It is often in a cron job for the limit below, and would then bring the losses back.

Two folders that first sync one listing at the same moment can overwrite each other's claim. [Receipts](bugs/two-first-syncs-lose-a-claim.md) were added for that.

The rules were [revised later](one-rule-for-each-question-of-a-sync.md).

## The limit of a half

New pictures do not count among those that stay. Another disk that is mounted in the folder's place brings many, and they would outvote the old ones.

`--force` already meant "publish what I removed". Whoever confirms a large deletion does not mean that, so beside `--delete` it only lifts the limit.
A flag of its own would be cleaner, but then the obvious `--delete --force` would bring back withdrawn works.
