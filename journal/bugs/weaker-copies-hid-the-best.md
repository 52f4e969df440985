# Weaker copies hid the best one

**Found by** the tester of the record, a model, with no fault.

**How it showed.** A smaller JPEG of a painting scored 0.985. After 20 posters that each covered 40% of it, a complete answer had ten posters and not the JPEG. With `min_score=0.9` it was empty.

**Cause.** What a poster shows of the painting is nearer than a rescaled copy, so posters filled each lookup's four hits. With `k` copies of any score, the search ended.
Eight pictures that were no copies could do the same, if they had all of the query's details.

**Fix and cost.** The search [reads the whole crowd](../reading-the-crowd.md), or is `partial`.

**Tests.** `WeakerCopies.HideNoBetterOneFromACompleteAnswer`, with 30, 600 and 1,600 copies, and `CompleteAnswers.OtherPicturesWithAllItsDetailsHideNoCopy`. All failed without the fix.
