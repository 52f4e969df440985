# Backing out of a replacement at a waking peer ended the old image too

**Found by** the tester of the record, a model. A first holder woke from a pause just before its network did, and was asked to remove the new images of unfinished replacements. For 4 to 9 of about 14 names, both images went.

**Cause.** The peer answered its own probe from an old copy, which lacked the old listing. The remover concluded that the replacement's tombstone had landed, and saved it.

**Fix.** [A refusal is acted on only once a confirmed read agrees](cut-off-holder-refuses-for-good.md).

**Cost.** One read for each old listing that has really ended.

**Test.** `StaleHolder.EndsNoOldImageThatItLacksWhenItBacksOutOfAReplacement` failed before.
