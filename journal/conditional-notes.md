# A note is saved only over the one that was read

**Problem.** Syncs of several folders share one note for each listing, and [overwrote each other's](bugs/racing-first-syncs-lose-a-claim.md) claims and marks. A large sync reads its notes hours before it writes them.

| option | verdict |
| --- | --- |
| Let strangers keep the receipts that they have seen | Mends the one order that was found. Marks and kept texts are still overwritten |
| Make the receipts the truth, each written only by its own folder | Worked out on paper. A sync that finds its claim in the note writes nothing, so two stale writers can still drop it. Reading the receipts in every sync costs 256 shards a file |
| Read the note again just before writing | Shrinks the window, and leaves it |
| A lock for each publisher | Rests on a clock, or outlives a killed sync |
| **A condition on the write, which the first holder judges** | Chosen |

## At the peer

`PUT /v1/notes` takes `was`. No message or stored format has changed. A guard sees one entry at a time and no condition, so the condition rides in the version:

1. A probe with the lowest rank returns the stored note, which the coordinator opens and compares.
2. A probe with that note's rank passes only while there is no later one, and gives the epoch.
3. The write takes the next odd version after that note's, or the epoch's first. Tickets are even, so it stays below all later ones. Rivals who have seen the same note come to the same version, and the guard lets only the first pass.

A new note takes one probe and one write, as before. A changed one takes a probe more, and a document's pages no longer share messages. Neither was timed.
We also weighed a table at the first holder of when each note had landed, which needs a bound, and a second entry with the condition, which would be stored.

A plain write that was answered `busy`, from a fast calendar, can still override a later conditional one of the same note. The sync never mixes the two.

## In the sync

The note and the listing are two writes, so the condition alone is not enough. `tests/models/claiming.pml` breaks without any one of these:

| rule | without it |
| --- | --- |
| A file's listing is sent again if its note is marked `gone` or `moving` | The sync that set the mark ends it afterwards. The new version makes that ending fail |
| The mark stays until then | The ending looks like a replacement, and keeps the file out for good |
| A note that brings a listing back says so (`returning`) | A rival takes its claim for one from before the ending, and drops it |
| An unmarked ending is read again, until note and record are of one moment | A file is skipped as replaced, though another sync has only deleted it or brought it back |
| So is the note of a listing that the catalogue did not have | A folder sees its old claim, which the listing's return has dropped |

The last rule was missing from the first model, whose replaced listing had no old claim. The test on real peers found it.
The model has two folders and three syncs, from four first states, and any sync may break off. It also holds with `-DFOLDERS=3`. It has no texts, and treats a move as a deletion.

**What remains.** If a file returns just after `--delete` has looked for it, and a second sync of the same folder finds it unchanged before the first has marked its note, the listing ends. The next sync brings it back with its texts.
Syncs of 0.6.0 still overwrite notes, which is why `--delete` still heeds the receipts.
