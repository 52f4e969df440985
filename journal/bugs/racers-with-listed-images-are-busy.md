# Racing replacements are `busy` if their images are listed elsewhere with another size (open)

**Found by** the tester of the fixes to records and overload, a model. For the publisher's own listings, [the fix for superseded replacements](superseded-replacement-loses-its-thumbnail.md), 1051927, caused it.
For another publisher's it was there before, and that fix made it more frequent. The last release was not run.

**How it shows.** 24 replacements of one name, each with its own image, race through two clients 40 ms away. Each image is already listed under another name, with another size. Nothing was seen lost. The tester measured:

| the other listing | with the fix | before it |
| --- | --- | --- |
| the publisher's own | 8 to 14 `busy` after 10 s, in 5 races of 5 | all 200 within 2 s, in 3 of 3 |
| another publisher's | 19 to 24 `busy`, in 5 of 5 | 23 or 24 `busy` in 3 of 5, and otherwise all 200 |

Ten racers all succeed, in 6 to 8 s. If the other listing has the same size, all 24 succeed within 2 s.

**Likely cause**, by reading. `Publisher::may_correct_geometry` sends each such loser to take a turn. For the publisher's own listings, that is the price of saving the size.
For another's the turn is useless, since `object_to_geometry` keeps a geometry of equal detail that others list. Each winner there also meets that objection and needs a second claim, as in [races with one listed image](replacements-of-one-listed-image-all-busy.md).

**Fixed for another publisher's listing.** A loser takes no turn for a geometry that it could not alter. For the publisher's own it stays open. Undoing the earlier fix would lose sizes behind a 200, which is worse than `busy`.

**Cost.** None.

**Test.** `tests/system/test_racing_replacements.py`, with an expected failure for the own listing. In our one run before the fix, 22 of 48 were `busy` beside own listings and 44 of 48 beside another publisher's. In the control none was.
