# Of two syncs that first met a listing at once, one lost its claim

**Found by** the writer of `--delete`, a model, by reading. Its fixer, a model, showed it on real peers.

**How it showed.** Two folders, or two manifests, had one picture under one name. `--delete` in the one that had written last ended the listing, though the other still had the file.

**Cause.** All claims are in one note, which a sync writes whole. "At the same moment" understated the window: a large sync reads all notes at its start, and writes for hours.

**Fix.** Each claim also has a note of its own, its [receipt](../../docs/formats/sync-notes.md). Only a sync that has seen a claim deletes its receipt. `--delete` reads the receipts of each listing that it would end, and counts those that the note lacks as claims.

| option | why it lost |
| --- | --- |
| Read the note again just before writing | It shrinks the window and leaves it, for a read of each new file. |
| Conditional writes of notes | A new rule at the holders, and so a new level. |
| Take the other collections' indexes for receipts | A publisher's collections are not listed anywhere, and each would cost a read for each deletion. Two manifests of one folder share an index. |

**Cost.** A fourth note for each new listing, in the request that has the other three. One more request for each listing that `--delete` finds gone, which reads the 256 shards of the notes. Neither was timed alone.

**What remains.** `--replace` reads no receipts, and version 0.5.0 writes none. We had expected it to end an earlier scan that the other folder still has.
It does, but so it does without any race: a listing belongs to the folder that synced it last, as the manual says, or else a moved folder could replace nothing.
What the race does change is a rescan in the folder that lost its claim. Unless that has synced in between, the rescan gets none of the earlier scan's texts, which stays listed with them.
[Conditional notes](../conditional-notes.md) have since ended that, and `test_a_rescan_in_the_folder_that_synced_first_gets_the_texts` passes.

**Test.** `test_of_two_first_syncs_at_once_neither_loses_its_claim`, whose two cases failed before.
