# A rescan that was first synced beside its original replaced it without its texts

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** `1-new.jpg` was synced, and then moved over `1.jpg`. With `--replace`, the title and rights were lost. The survey had caused this.

**Cause.** A picture that had just moved could be nobody's heir, not even of the image that it is a copy of.

**Fix.** It may be the heir of an image that no file holds any more, if a search calls it a copy. Its own texts come first, and it takes those that it lacks.

**What cannot be told.** A new photograph that is no copy, and that is moved over the old one after a sync, looks like a renumbering in which a picture was deleted.
It keeps its own texts, and the old ones go. Keeping the old listing was considered: a later sync could then hand its texts to an unrelated picture.

**Cost.** One search for each such page.

**Tests.** `test_a_rescan_that_first_lay_beside_its_original_takes_over_its_texts` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.
