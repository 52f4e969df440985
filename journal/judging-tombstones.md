# The first holder judges every tombstone

**Problem.** Five open bugs had one cause: a writer guessed what its tombstone had ended.

| bug | how often | rule that ends it |
| --- | --- | --- |
| [A careful republish undid a replacement](bugs/careful-republish-undoes-a-racing-replacement.md) | 6 of 76 simulated overlaps; now 0 | A replacement must hit |
| [An edit outlived a replacement](bugs/edit-lost-to-two-replacements.md) | whenever it came after the read | the same |
| [The catalogue listed a removed image](bugs/catalogue-lists-a-removed-image.md) | whenever only a silent first holder had the listing | A removal names what it has read |
| [A late tombstone undid a backing out](bugs/late-tombstone-undoes-a-backing-out.md) | 5 of 24 aimed runs | Backing out renews |
| [Removed texts could survive](bugs/removed-texts-survive-between-two-images.md) | never seen | One record proves that the name was empty |

A model of backing out has 21 states. It holds with the renewal and the refusal, and breaks without either. These rules replace the read of all holders after a removal, the finisher's lease checks and the mark `never_given`.

## Where the plan was wrong

- **The finisher was to send its tombstones past the guards.** But a first holder learns from its guard that a record needs clean-up. They pass the guard, unjudged, and only the coordinator's copy has a claim.
- **A renewal was to be an ordinary amendment.** A full store refuses values over 1 KiB, and full stores are why replacements fail. So it leaves the thumbnail where it is, whose tag still fits.
- **A removal's entries were to be small.** But a renewal has the old listing's texts, and a tombstone 8 bytes for each name that it has read, so full stores refused some removals. They now take statements and catalogue entries of any size. Sparing values that are no larger than those they overwrite would not have helped the tombstone.
- **Every later write was to make a tombstone miss.** A client that republishes without pause would then starve a distant one. A publish that keeps nothing of the listing counts as the later write.

We weighed a small entry that bars the one tombstone in place of a renewal. It needs no room, but a deposed first holder can bring a tombstone back past all guards. Only a higher version beats that.

## When a removal by name may end

The plan was to delete the unsound test and answer `busy` while a name is being written. We tried three rules against two tests, in which near clients replace a name without pause and a distant one removes it.

| it also ends when | one client, images in turn | two clients that also edit: acknowledged of 100 |
| --- | --- | --- |
| before: a listing is live, and no record shows a text that was never given | all succeed | about 32 |
| the claim has stood still for three looks | 23 of the first 38 `busy` | not counted |
| that, or a finished replacement has only its own texts | all succeed | 0 to 2 |
| that, or a listing stems from a replacement that found the name empty | all succeed | 31 |

The second failed since a text that was given after the removal is inherited too, and a busy name's listing is seldom done. The third, which we kept, needs no snapshot.
A later claimant seals a replacement before it takes the texts away. So if that replacement's listing was stored, its reads were true, and no earlier text was left.

## What remains

- Backing out is `busy` while the old image's range is down. Removing the whole name needs no renewal.
- Only the 256 tombstones that a listing carries are made harmless.
- A deposed holder that had begun to clean up the old listing may bring back the deletion of its thumbnail. By reading.
- Careful racers still take turns, and can be `busy`.
