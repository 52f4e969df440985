# Listings that no sync has seen

The [sync's plan](sync-as-a-plan.md) knows a listing's folder and look from its note. Those of 96fc6b6, of the page and of Python have none.
A tester, a model, published collections with the programs of 96fc6b6, upgraded the peers, and gave the same commands again. Each of these exited with 0, and 96fc6b6 had got the first three right.

| history | what happened |
| --- | --- |
| Two folders have a `1.jpg`, and one is synced with `--no-thumbnails` | All of the other's namesakes lost their thumbnails |
| The same, and one `1.jpg` is given alone with `--replace` | The other folder's picture ended, its title went to this one, and its own sync then skipped it |
| A file was renamed, then rescanned and replaced | The first scan stayed under the old name, with its thumbnail, through `--no-thumbnails` and `remove FOLDER` |
| An unmarked pyramid was renamed | Two of its levels kept their thumbnails under the old name, and were never named |

The random histories had passed because their promises excused the second, and said nothing of thumbnails that should stay. They now cover the first two.

## What stands in for the note

| option | verdict |
| --- | --- |
| the name | That was the bug |
| fail every such file | A namesake that Python publishes would fail each `--no-thumbnails` for ever |
| make a look from the record or the thumbnail | No route gives a record's features, and a thumbnail may be withdrawn. Not built |
| **search by the file, and take only a `copy`** | Chosen, as in 96fc6b6. These images are still listed, so a search finds them. If it is partial and lacks one, the file fails |

Only a file whose name such an image has or had costs a search. Giving the file alone no longer ends an image that is no copy, since old scripts do that without meaning "yes".
The advice names it by its id. `remove FOLDER` does not search: it ends no such image, and only fails and names it.

**What remains.** Two folders of the same works under the same names, such as masters and their small versions, are copies. Until both were synced, `--no-thumbnails` or a lone `--replace` in one reached the other. [That is now a doubt too](bugs/two-folders-of-the-same-works.md).
96fc6b6's tombstones do not tell a replacement from a removal. So a file that returns to a name which it lost then, or the rescan of a document that was replaced then, is in doubt.

## Smaller decisions

- **No undo file, no overwriting.** The sync had warned and gone on, for services without a home. But those run unattended, where a bad export does the most harm. Now just the files that would lose a text fail.
- **Texts of single pages** went into the undo file as rows for the whole document, so putting them back gave one page's title to all. Such rows now name their file in a column that is not read. Rows for single pages would be the full answer, and are not built.
- **A dry run without the token** plans from the public records, says so, and fails the files that are then in doubt. To serve notes without the token would show anyone the looks of removed pictures.
- **A removed name stayed with its first collection.** After the folder moved, or with next month's manifest, an unlike rescan was published. A sync now takes over removed listings' notes as it does live ones', and a chosen name is guarded from anywhere.
