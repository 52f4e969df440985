# A removal by name went round until its deadline

**Found by** the tester who checked records, a model. [An earlier fix](removed-texts-survive-between-two-images.md) caused it; 9d7d5af passes.

**How it showed.** A removal by name from 120 to 150 ms away was `busy` after 10 s, in about half of the tries, while another client wrote under that name without pause:

1. It retried a publish that full peers refused, so that only its intents were saved.
2. It replaced the name with two images in turn, each giving a text that the other left out.

**Cause.** From its third look on, the removal ended only if a listing was live and had no inherited text. In the first case none is live, and in the second each has inherited one.

**Fix of the first.** Finding no listing is not enough, since a replacement may have read the texts and not yet stored them, or have taken them to an image that the removal has not seen. So where the catalogue has
only intents, the removal seals them as a replacement would, reads the records, and looks at the catalogue once more. It ends if none shows a listing.

**The second is open,** and so is a removal that [cannot catch a text](removed-title-survives-replacements-and-edits.md) which quicker clients keep handing on. A listing does not say when an inherited text was first given, so the removal cannot tell it from a removed one. We weighed, and did not try, noting for each text whether some look has shown it given afresh.
A distant removal has time for about three such looks, which would often show the same image. Undoing the earlier fix would trade this `busy` for a removed text that lives on after a 200.

**Cost.** Four more round trips, in that first case only. A publish whose intent is sealed takes a new version and tries again.

**Tests.** `Replacements.PublishesThatGetNoFurtherThanTheirIntentLetTheRemovalEnd`, which we saw fail without the fix. No test shows that the seals and the last look are needed; that is by argument.
`tests/system/test_racing_removals.py` has both cases on real peers, the second as an expected failure.

**Outcome.** The second case ends once the tombstones have caught the texts, since the next replacement [notes that it found the name empty](../judging-tombstones.md). A removal that could never catch them now takes the [right of way](removal-by-id-starves.md).
