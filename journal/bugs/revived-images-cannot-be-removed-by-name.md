# An image that `recover` brought back could not be removed by its name

**Found by** the tester of the recoveries' fixes, a model. It came with [the reading of dropped survivors](recover-ignores-a-dropped-survivor.md).

**How it showed.** One of seven peers was off and dropped, and 100 images were removed. All others but one died, and `recover` read the dropped peer's copies. That brought 35 images back, as the manual warns.
For 22 of them, a new removal by name was 404, and searches went on returning them. It showed in 2 of 2 runs.

**Cause.** A recovery sets some ranges back and leaves others alone, and nothing compared them afterwards. The record returned with its mark of being done, and the catalogue kept the first removal.
The same gap had other forms: a live image whose catalogue entry or postings were lost, and an entry whose record was lost, or had older texts.

**Fix.** A recovery now starts a new *era* of the range's epochs, which every peer sees in its routes. Each first holder then [repairs](../../docs/formats/records.md#after-a-recovery) catalogues and postings from its records.
Its intents and postings have the era's lowest version, so they beat what the lost holders wrote and lose to any removal since, in any order. Removals by name and replacements wait until every range has announced its names.

**An earlier attempt, whose code was lost,** also audited records. Its testers found four faults, which shaped this one.

| fault | now |
| --- | --- |
| It missed words that were being handed over. | Every posting is sent again, by the way that a publish takes. |
| A replacement before the repair missed the revived image. | It waits. |
| An image whose record was lost stayed in the catalogue. | It [still does](catalogue-differs-from-records-after-recover.md). |
| It ran after every start, and in any range past 1,000 epochs, and crowded thin lines. | It runs once for each recovery, and its marks move with the ranges. |

**A mistake on the way.** A lost image's entry was first struck as a removal. A sync then skipped its file, which `test_a_sync_after_recover_puts_lost_images_back` caught. Striking it with a value of its own [erased its texts](repair-erases-the-last-copy-of-texts.md), so it is now left alone.

**Cost.**
- After any recovery, all postings of the network are written once more, in the background. A peer sends at most ten images a second, and pauses for as long as each took. This was not measured in a large network. It [needs room](repair-fills-disks.md).
- Removals by name and replacements wait, or are `busy`, until every range has a first holder that has announced its names. Each peer asks every range once for each recovery, at its first such request.
- A range that lives through 65,536 epochs starts a needless repair. From a range's 200th recovery on there is none, nor after a recovery by an earlier version.
- There is a new read service, a new kind of entry and a new note.

**What remains.** A peer hears of a recovery with the rebuilt range's first route, which comes once a holder has filled. A removal by name before that can be 404 for an image that is about to return.
The catalogue [does not list a revived image](catalogue-differs-from-records-after-recover.md) whose removal it has kept.

**Tests.** `Seeds/AfterRecovery.*` chooses its images by where they lie, so it always revives some. `test_forks.py` has the tester's script, on real peers. The mutations are in `recovery_repair.toml`.

**Outcome.** That repair has been [replaced](../mending.md). Such an image now stays removed, so the early 404 is right. A write by name waits only for the range of its own shard.
