# A listing came back after an acknowledged replacement had ended it

**Found by** a tester of the record, a model. An edit of the old listing overlapped a replacement, and the old record's first holder was cut off. The edit was `busy`, the replacement succeeded, and the old listing returned with that holder.

**Cause.** The tombstone lies just after the last intent that was read. Only a first holder that has a later edit refuses it, and the new one lacked the edit.

**Fix.** Once its tombstones are saved, a replacement asks for each old record's epoch. If that is later than the listing's, it adds a tombstone at the epoch's beginning, which outranks all that earlier holders took. It is conditional, so it ends no listing that is live again.

| other way | why not |
| --- | --- |
| Read the intents again, and go round if one has risen | It misses a writer that is paused before its intent, and rivals would send each other round |
| Take a new version, as a removal does | A holder of 0.5.0 would let it end a publish that is under way |
| Bind the first tombstones to an epoch | They travel in one write, to ranges of different epochs |

**Cost.** One round trip for each replacement that ends a live listing, and two small writes if the epoch has changed since that was written.

**What remains**, by reading. If the lone edit arrives between the two tombstones, below a clean-up's fence, the ending has rank 0. The listing stays gone.

**Test.** `StaleHolder.UndoesNoAcknowledgedReplacementWithAnEditThatOnlyItHas`.
