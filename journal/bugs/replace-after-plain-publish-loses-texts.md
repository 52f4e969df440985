# Replacing after a plain publish lost the texts

**Found by** the testers of listings and of the clients, both models. After a rescan had been published beside the old image, the suggested `--replace`
left a listing with no title, link or rights, and forgot a withdrawn thumbnail.

**Cause.** The new label started from either the replaced listings or the image's own listing, never both.

**Fix.** The own listing comes first, and what it lacks is filled from those that are replaced. Any withdrawal is kept. Of several replaced listings, the one with most
texts goes first; before, each text came from whichever image sorted first.

**Cost.** A text that was cleared on the new listing comes back from the old one, unless the replacement clears it too. Nothing tells a cleared text from one that was never given.

**Test.** `OverlappingWrites.AReplacementByAnImageThatIsListedAlreadyTakesOverTheTextsThatItLacks`, which failed before.
