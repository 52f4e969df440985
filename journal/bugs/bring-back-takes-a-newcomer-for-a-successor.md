# `--bring-back` took any image that had got the name since the backup for a successor

**Found by** a model, while fixing [a related bug](bring-back-skips-a-namesake.md).

**How it shows.** A sync deletes `cover.jpg`, and another folder's `cover.jpg` is first published after the backup. The deleted one is not brought back. The backup still has it.

**Cause.** A sync ends a deleted file's listing with the same request as a replaced or renamed one's, so the tombstones are alike, and the restore has to guess.

**Fix.** The sync [gives its reason](bring-back-skips-a-namesake.md).
Passing over images that were published after the ending would bring back replaced listings, since publishing a successor again raises its `published` rank.

**Tests.** `PagesOfADocument.OneIsBroughtBackThough*`.
