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

The texts go to the undo file first, and a withdrawn thumbnail stays in the note. So a wrong deletion can be undone.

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
| Two folders shared a listing, or two manifests a folder, and one deleted the other's. | Open. A note names one collection. |

## The limit of a half

New pictures do not count among those that stay. Another disk that is mounted in the folder's place brings many, and they would outvote the old ones.

`--force` already meant "publish what I removed". Whoever confirms a large deletion does not mean that, so beside `--delete` it only lifts the limit.
A flag of its own would be cleaner, but then the obvious `--delete --force` would bring back withdrawn works.
