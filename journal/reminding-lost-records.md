# Catalogues remind the records that a recovery lost

**The problem.** A removal has two homes: the record, and the catalogue's entry of each name that it ended. After `recover` only the second may be left. Catalogues are filed by name in 256 shards, so nothing leads from an id to its entries.

| option | outcome |
| --- | --- |
| Each careful write reads its name's entry | It misses a renamed file, a restore under an earlier name, and the names that a removal by id must strike. Those are three of the four bugs. |
| Each careful write, merge and removal by id searches all 256 shards | No state, and no waiting. But a range stays rebuilt for good, so every new picture of every later sync would cost 256 confirmed scans. |
| A new step of the repair | Peers of 0.5.0 never answer an unknown step, so it needs a level. It also adds a round in which every rebuilt range asks every range. |
| **Send reminders within step 8, which already asks every range for names** | Chosen. No request, mark or kind of entry is new, so it works at level 1, and 0.5.0 opens the folders. |

Tombstones go back at their old versions, which lose to every write since the recovery. So a plain publish need not wait for them. They need no room, as the rest of that step.

**How a record keeps a lost name.** The first idea was an empty listing. But that reads as a removal: the finisher would have struck the last copy of the texts, and `unless_removed` would have refused to put the picture back.
A new kind of entry needs a level. A seal says that no listing below its version may still arrive, which is true here, and no reader takes it for an ending.

**Who waits.** Hiding all records until the step ends would let one stuck range hide them for good, and two survivors could read nothing. So only two things wait: merges, and the answer that a publisher has no such listing.
That answer takes the mark of a pending hand-in, for which coordinators of 0.5.0 wait too.

**Not done.** An old copy may have the body of an image that was renamed since, and the catalogue the new name's listing. Joining them would bring the picture back, but without its thumbnail, and it would no longer show as `lost`, which is how a sync knows to send it.
