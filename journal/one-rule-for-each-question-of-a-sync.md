# One rule for each question of a sync

A model that tested the clients found some two dozen faults in the [sync](sync-as-a-plan.md) and its [deletions](deleting-in-a-sync.md). 22 of its 591 random histories went wrong.
The options below were weighed by reasoning, and only the chosen ones were built.

## Whose is a listing?

| option | |
| --- | --- |
| The last to sync it, for good | A synced copy of a folder disabled `--replace` in the original, even after the copy had lost the file. |
| Any claimant may end it | A file moves from an inbox to an archive, and the inbox's next `1.jpg` ends the archive's picture. |
| It ends only with the last claim | A folder that has moved keeps a stale claim, so its renames and rescans would all stay listed. |
| **The last to sync it, until that lets go** | Chosen. An earlier claimant takes the texts for its rescan, and lapses its own claim. |

A move does not carry other folders' claims along, as the finder proposed. Each folder would then move the listing back to its own name.

One hash for a folder, with or without listing names, looked simplest. But a sync without the manifest would then rename every listing to its path.
So both hashes stay, as version 0.5.0 stored them, and a manifest's claims count under either.

## Is the file gone?

Rebuilding a path from a name failed for three spellings, and would for more. So the question is turned round: the folder is walked, and each real subfolder is spelled as a name would have it.

For the limit of a half, counting only listings as old as the missing ones needs no new note, but would ask for `--force` whenever a folder's oldest batch is deleted.
A mark in each missing listing's note costs a write for each. One note for the collection costs one, and can be saved before anything is published.

## Which ending decides?

Versions are opaque, so endings are ordered by the numbers of runs in the notes. A deleted listing counts as if it had stayed, until a later listing of that picture outdates it.
Its texts are handed on in three steps, as in a move: mark, publish, erase. Erasing every deleted text that some live listing has would need no mark, but would take a shared cover's texts from a document that is still away.

## Measured

`tests/end_to_end/test_sync_histories.py` has the finder's histories, widened to manifests and URLs. A history ends early once a sync asks the user.
Version 0.5.0 fails five of its seven kinds within four seeds. After the fixes, 2,016 histories went right (seeds 1000 to 1287 of each kind).
In the finder's own script, 36 of 121 histories ended in such a question, and none went wrong.

We had hoped that fewer rules would mean less code. The sync grew from 5,054 to 5,667 lines.
