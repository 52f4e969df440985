# Merging listings part by part

**Problem.** A merge [took all texts from the later listing](bugs/merge-takes-all-texts-from-one-side.md). The signature covers the whole label, and the holder that merges has no key.

| option | verdict, by argument |
| --- | --- |
| Store the mixture unsigned | Any guest could forge titles through a restore. |
| Sign each text | Three more signatures in every publish, and three more checks at every holder, for an event that most networks never see. |
| Keep both listings until the publisher signs a mixture | Its peer may never come back, and readers need one answer meanwhile. |
| Let the merge fill only empty texts | It brings back a text that was cleared, and does nothing for two edits. |
| **A stamp for each part, and the winner carries the signed statements that lend it one** | Chosen. Only a merged listing grows, by at most four labels, and only until its next write. |

The stamps are not signed, since a merge raises them. They are stored as ages below the signed stamp, so a forger can make no text newer than its statement.
The thumbnail is the fourth part. The withdrawal keeps its own stamp, since sending a picture again gives a thumbnail and must still not undo a withdrawal.

## The traps

**A part that is left out after a removal** cannot have the stamp 0, or restoring an old backup would bring back the removed title. But a plain publish does not read the record, and overwrites the tombstone.
So the first holder refuses a part that ranks below what it follows, as it does for a whole statement, and the writer signs again under the same version.
Giving the stamp 0 only in rebuilt ranges would save that round trip. But a sync into a new network, before its restore, would then still erase the texts.

**A removal may be merged last.** The listing then gives back what it has borrowed from before it. It keeps a borrowed withdrawal, since its thumbnail is erased by then.

**`seen` and `version=` compare ranks,** and a merged text does not change the winner's. Such a listing therefore shows a digest of its parts in place of its signed version.

**A sync gives every text of a `lost` listing,** since a peer of 0.5.0 would erase them otherwise. That still overrode the other side's edits. So a careful publish that only repeats what the catalogue has keeps those stamps.

**Our first version counted a raised stamp as a restored listing.** A restore of an overtaken tombstone, which changes nothing that anyone can see, then reported that the network had lacked something. `OvertakenWrite.*` caught it.

## Checks

The simulator's forks had only publishes and removals, and now have [edits, withdrawals and replacements](simulator.md#wide-runs). With one storm each, seeds 900001 to 900040 of `--wide texts fork` and 901001 to 901300 of `--wide texts edits abandoning fork backup` all passed.
A first version also required a replacement to end a listing that only the other side had, and found [an open bug](bugs/replacement-misses-the-other-side.md) in 1 of 30 seeds.

## What remains

- If one side removes a listing, and the other later publishes it again without texts, it keeps the texts that it had on that side. Nobody there can sign an empty one.
- `tests/models/absorbing.py` has one text.
