# How a sync learns that notes may be lost

A listing's note promises a look and an index entry. The order of writes keeps that promise through crashes, but a recovery loses whole ranges.

| option | verdict |
| --- | --- |
| Read every look at every sync | One more request and 1.4 KB for each unchanged page, for ever |
| Mend what the index just read lacks | A large folder reads no index until it has shrunk. A file that was deleted before the sync has nothing that leads to it |
| Mend only under `--force` | Nobody would know that it is needed |
| Ask `/v1/status` for the era | One more request, beside that for the era last checked |
| **The answer to a read of notes has the era** | Taken. One small read for each folder |

In a new era the sync reads the whole catalogue and each file's look, saves what is missing, and notes the era. If that note is lost too, the check only repeats.
While a listing lacks both its look and its file, the era stays unchecked, since the file's disk may only be away.

A peer of version 0.5.0 tells no era, and a network that a backup has filled starts without one. There, `--force` mends what the folder's files lead to.
A listing whose own note was lost, and whose file went before any sync, belongs to no folder any more. It takes `mosaic remove`.
