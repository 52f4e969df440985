# A replacement lost an edit that overlapped it

**Found by** the tester of listings, a model. 26 of 60 acknowledged edits were in no listing afterwards, and a withdrawn thumbnail was shown again. Of two racing
replacements, the one that remained could have the rights from before both.

**Cause.** A replacement took the version to end from the intents, which a write saves first, and the texts from the catalogue, which it saves last.

**Fix.** It reads the texts from the records. Where an intent is newer than the record, it saves a [seal](../../docs/formats/records.md#overlapping-writes) there before it writes
its own listing. So the other write is either handed to it, or is refused and takes a later version. A listing that another of them has replaced already gives no texts.

**Rejected on paper.**

| idea | why not |
| --- | --- |
| Intents carry their label | The text of an edit that was then refused would be taken over. |
| The tombstone is refused if the listing has changed | The new listing is saved by then, with tombstones for a holder to send, and those cannot be conditional. A crash would lose the edit. |
| Save the seal, and then read again | A first holder's batches may reach another holder in any order, so the read could miss a write that is then acknowledged. |

**Cost.** One more read for each replacement, of its own image. The other reads only moved. A seal is one more write, in a race or after a failed publish, and a new kind of entry, `x`, that is kept for good.

**What remains.** An edit that takes a later version keeps its listing beside the new one, as the manual says. Ending it too would mean replacing twice. The [next replacement](edit-lost-to-two-replacements.md) takes it over.

**Tests.** `OverlappingWrites.AReplacementLosesNoAcknowledgedEdit` and `.OfTwoReplacementsTheOneThatRemainsHasTheTextsOfBoth`, which failed before. The mutation is `seal-ignored`.
