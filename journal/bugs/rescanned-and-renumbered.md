# A picture that was both rescanned and renumbered got its neighbour's texts

**Found by** the fixer of [renumberings](renumbering-gives-each-picture-its-neighbours-texts.md), as what that fix left. The tester of the clients, a model, showed that a plain sync
between the two steps did not help.

**How it showed.** `--replace` gave the rescan the texts of what its new path had held, and removed its earlier scan with its own. The exit code was 0.

**Cause.** A new picture was the heir of whatever stood at its path, unless that very image was in another file.

**Fix.** Position alone hands on texts only if nothing speaks against it. If an earlier image has no copy in its own file, the sync asks whether another file has one, and
whether the new picture is a copy of one that another file has lost. If so, the image stays, hands on nothing, and the file counts as failed. The rule needs no cache, so giving the
command again fails again. It is off where no image that has left its file has a text or a withdrawal to hand on.

**Options that lost.** Moving the texts to the copy: forms and similar objects are sometimes called copies, and a rescan at a new path is published before anything is known of the rest.
Doubting only an image that has texts itself: the first run then removes the untitled one, which was the evidence, and a second run hands on the wrong texts.

**Cost.** A sync with `--replace` makes one search for each changed picture, and any sync one for each new page of a document that has changed or shares a page. That was not timed. A file fails as `busy` while such a
search is partial. Replacing a picture by a different one fails if the folder also has a copy of the old one, until the file is given alone. The rescan itself is published without texts.

**Tests.** `tests/system/test_rescanned_and_moved.py`, whose cases of this bug failed without the fix. `tests/end_to_end/test_muddled_syncs.py` mixes renumberings with rescans, shared covers, rot,
withdrawals, removals, lost caches and syncs that break off. After each sync no text may be wrong or lost; a refusal must repeat, and end once its advice is followed; and ordinary changes may not be refused.
It was written first, and all six of its runs failed before these fixes.
