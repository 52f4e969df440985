# What a backup catches, and what a restore keeps

The authors of [backups](online-backups.md), [merging](merging-records.md) and [notes](notes.md) left five doubts, all from reading. Another model reproduced four in simulated networks, fixed the fifth, and found a sixth on real peers.

| fault | seen |
| --- | --- |
| A restore reversed two overlapping writes | with right calendars, in 14 of 78 staged races |
| A holder whose clock had stood still gave an old page | an empty page, though its image had been acknowledged |
| A restored note yielded to one that only the first holder had | no note at all, once that holder died |
| Notes were read as whole while a hand-in was awaited | an answer, and not `busy` |
| The texts of a lost listing did not reach a new network | by reading |
| Old folders undid edits from before stamps, which a catalogue still had | 8 titles, among 21 lost listings of 8 real peers. None among 30, now that differing texts count as undecided |

## Overtaken writes

A writer takes its version, and signs a round trip or two later. So a write that is overtaken meanwhile *usually* has the later stamp. The first holder never shows it,
but the catalogue does, until the winner's entry arrives. We slowed that entry by 300 ms, tried 26 offsets, and restored all that the catalogue had held.

| overtaken | by | the restore changed the listing |
| --- | --- | --- |
| a publish | a removal | 7 times: it came back |
| a removal | a publish | 2 times: **the acknowledged listing was lost** |
| a replacement | a publish of the old image | 5 times: the same |
| a publish | the same publish | only its rank, 5 times |

Only the first had been foreseen.

| option | verdict |
| --- | --- |
| Read pages at the first holder, and leave out catalogue entries whose record exists | Copied folders and the merge's own reading of the catalogue would still catch it. Not built. |
| Compare versions where both statements are of one past | Two sides of a recovery can share a lineage and an era, and their writes would be dropped. Not built. |
| The overtaken writer takes a new version | A distant one might [never finish](stamps.md) beside busy ones. Not built. |
| **It signs again under its version, with the winner's stamp** | Chosen. The outcome of every race stays, and the loser pays one round trip. |

Our first test slowed only the path to the catalogue's first holder, and passed without the fix: the entry still came at once, probably by a detour.

## Texts without a record

| option | verdict |
| --- | --- |
| Store the listing without a body | That is what a torn write looks like, and nobody enters it in the catalogue. |
| Enter it in the catalogue at a new version | It would hide the entry of a publish, or of the record's own item, that had already taken its version. |
| **Enter it at a version of epoch 0, made from its stamp** | Chosen. Every real entry wins, and two restores agree without a first holder. The version alone says `lost`. |

It costs a read for each live entry, and a write if that comes before its record. It also saves the texts of records in a damaged part of a file.

## What remains

- A write that ended `busy` and was then lost with its only holder is another past. If a backup caught it, only calendars order it against later writes.
- Tombstones that a listing carries cannot be signed again. If a replacement fails, and a publish of the old image has overtaken it and has yet to reach the catalogue, a backup can still catch the tombstone.
- Texts without a record do not override a removal that the catalogue already has, even an older one.
- A copied folder whose last log is cut short looks like an earlier copy: 167 of 180 images came, with the exit code 0. The other 21 ways of deleting or halving one of its store's files were named as damage.
- A backup waits until a rebuilt range has its removals back, as reads do. That rule comes from reading, and has no test.

## Three of those, ended later

| fault | options | chosen, and why |
| --- | --- | --- |
| A carried tombstone in a backup | Drop an overtaken one: if the overtaker then dies with its first holder, the old listing outlives its replacement. Or leave it out of the catalogue alone: another holder's copy still has it | The first holder refuses it until the overtaking listing is done. Waits cannot form a ring, since each is for a lower stamp |
| A log that is cut short | A mark at every clean stop: no released folder has one, nor does a killed peer's | A restore fails if a log ends within a frame. A folder from a power cut gives a false alarm. A cut exactly between two frames *is* an earlier copy |
| Old copies, given oldest first, undid 3 and 10 of 30 removals | Sort the folders in the command: two commands defeat that. Trust versions across all lineages: an abandoned past undoes a removal | A copy states its lineage's length. Between two copies, the longer wins if its version agrees. The network's own statements state none |

The last had a plain cause that we had missed: folders are copied while all peers are stopped, and every such restart begins a new lineage. So no two copies of one network ever shared one.

We later ended [the cut between frames](bugs/copied-log-is-cut-between-frames.md), and [the `busy` write in a backup](bugs/backup-revives-a-busy-write.md). In folders that write stays, as a limit. A copied folder cannot know whether its last write reached anyone else, and leaving out such writes would lose acknowledged ones. With right calendars it can only pass a write that overlapped it.
