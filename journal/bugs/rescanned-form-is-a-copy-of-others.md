# A rescanned form was called a copy of others with different entries

**Found by** the tester of reports, a model, with six slips on one form. The tester of the clients, a model, showed the same of coins on one stand. It is K2, and is **reduced, not ended**.

**Cause.** The [doubt](../copy-verdict.md#doubt) knew receipts, which differ nearly everywhere, and pages, which differ in one large part. A form differs in many small parts, each
between labels that match. No set had such pictures, and of drawn ones 58% of rivals were copies.

**Fix.** Two more sums of the existing signs: `gap_in_each_field` and `gap_on_stand`. The other sums are as they were, so no pair becomes a copy that was none.

**Method.** `make_forms.py` draws 60 forms and 30 stands with five pictures each, with seed 1 for the fit and seed 2 held out. The fit (`fit_doubt.py --only`) also saw half the queries
of two sets: 100 photographs in 22 edits, and the lookalikes made of 400 receipts, 55 pages and 300 marked photographs. It saw 50 receipts and pages in the same 22 edits too, called *prints* here, and 50 more
were drawn from the same files with another seed. The testers' slips were in no fit.

| held out, pairs called `copy` | pairs | before | first fit | second fit |
| --- | --- | --- | --- | --- |
| another filling of the form | 4,512 | 2,596 | 233 | **202** |
| another object on the stand | 2,236 | 263 | 80 | **90** |
| another receipt, mostly after a heavy edit | 140,840 | 39 | 37 | 39 |
| another photograph in the page | 615 | 5 | 1 | 4 |
| the tester's slips against other slips | 72 | 72 | 0 | **0** |
| true: edited forms | 572 | 544 | 507 | 531 |
| true: forms with a label or watermark | 328 | 195 | 164 | 187 |
| true: edited or marked stands | 450 | 412 | 403 | 406 |
| true: edited or marked receipts | 201 | 180 | 171 | 180 |
| true: edited or marked pages | 120 | 113 | 111 | 113 |
| true: prints | 1,250 | 1,009 | | 997 |
| true: edited photographs | 1,981 | 1,968 | 1,966 | 1,963 |
| true: marked photographs | 572 | 553 | 550 | 553 |

**Cost.** It is in the rows of true copies: 2.4% of the forms, 1.2% of the prints and 0.25% of the photographs that were copies are now `similar`.
On four peers, `check_network.py` ran 2,784 searches among 1,149 photographs, once before this and the other fixes to searches, and once after. As many were found first in every kind of edit.
Four fewer were called `copy`, one false copy went, and no answer was `partial`. Half of those photographs were in the fit.

**A first fit that cost too much.** It had not seen prints, and lost 55 of 1,067 of them, mostly on a wall, in a frame or under large letters. Those have few inliers, which it did not weigh. The second fit added
that sign and three more, and took those prints in. So the held-out halves were run twice, and have shaped the result that far.

**Not built.** The tester proposed that what many published pictures share be no evidence. A verdict would then depend on the collection, two slips alone would still be copies, and six true copies of a
picture with a label on the query would look just like a form.

**What remains.** One pair in 22 on a form and one in 25 on a stand is still a copy, so a large collection on one form will show some for most queries. A small object on a stand differs no more than a label on a photograph does.
The forms are drawn, in five typefaces and with no handwriting. Shots of scenes were not run again; a further sum cannot make them copies, but may cost true shots of a flat thing. No command removes anything on a verdict any more.

**Tests.** `SlipsWithAnotherEntryInEachFieldAreTwo` failed without the fix. The stand has only the measurement above. `tests/system/test_verdicts_and_regions.py` has an expected failure for each of a form, a stand and a shot.
Each also requires the true copy to come first.

## A further attempt, not kept

**Idea.** Every sign so far treats a pair of codes as one distance, and pays no heed to a feature's size. But an edit spoils small features first, while other entries spoil the large ones, which
span a label and its entry. And a code is 16 cells, which show where in its patch each picture has ink. Stored features hold both already.

We tried about 45 such signs, among them islands of unmatched keypoints on a blank ground, unlike codes at one place, and the misfit that a bend cannot explain. Three were worth their code: larger inliers match worse,
larger keypoints are more often unmatched, and each picture has detail in cells where the other has none. The [patch](../experiments/coarse_signs_of_forms.diff) has them, and two further sums.

**Method.** Photographs, receipts, pages and scenes were split in two before we looked. The forms are drawn, in three styles: that of `make_forms.py`; cards with a few entries in script beside their labels; and tables and
running text with blanks. The last two generators were not kept. The first fit saw the first style, and the second fit the first two. The table has only pictures that neither saw, but most were run after both.

| held out, pairs called `copy` | pairs | as it is | first fit | second fit |
| --- | --- | --- | --- | --- |
| another filling, first style | 4,516 | 116 | 63 | 55 |
| another filling, second style | 4,480 | 156 | **154** | 59 |
| another filling, third style | 4,536 | 685 | | **597** |
| another object on the stand | 3,340 | 96 | 95 | 73 |
| another shot of the scene | 3,320 | 16 | 12 | 12 |
| another receipt | 25,585 | 0 | 0 | 0 |
| true: edited photographs | 6,700 | 6,529 | 6,526 | 6,519 |
| true: edited receipts and pages | 1,496 | 1,114 | | 1,101 |
| true: edited forms | 1,694 | 1,506 | | 1,484 |
| true: forms with a label or watermark | 1,006 | 688 | | 667 |
| true: edited or marked stands | 675 | 600 | | 596 |

**Why not.** Each fit halved the false copies of the styles that it had seen, and did little for the next: 1%, and then 13%. A user's forms are such a next style. On the third, 79 of 300 unedited forms would still have a false copy, against 87.
For that, one true copy of a photograph in 650 and one of a form in 70 would be `similar`, and a verdict took a sixth longer or more.

For stands and shots the new signs did no better than a refit of the old ones, in cross-validation. That refit took 188 of 442 false stands away, for 26 of 2,037 true ones and 5 of 2,726 photographs. It too knows one generator only.
For shots we had no real photographs of flat things, which would bear its cost.

**What we learnt.** The 4.5% above holds for one style of form, and another gives 15%. A next attempt needs real filled forms of many kinds, and should hold out whole kinds, not seeds.

## Real forms with whole kinds held out, not kept

**Data.** We took 22 photographs of one form that was filled by hand (`adecost4/ocr-thesis-handwritten-forms`), and the 57 scans of FUNSD that have 20 inliers with another (`mavillot/FUNSD-Information-Extraction`).
Six answer sheets are from `Udayraj123/OMRChecker`, and 18 typed samples of invoices and tax forms from `Azure-Samples/cognitive-services-REST-api-samples`. Two files count as two pictures, which we checked by eye for some only.
Each was compared with its rivals as it is and after eight edits, among them a rescan, a label and a watermark.

**Method.** A further verdict, on pairs that are copies today, saw all the signs and the spread. It was fitted ten times, each without one kind, and judged that kind.
One is a weighted sum, as we could ship. The other is a forest of 100 trees, to see what more the signs hold. Both were set to lose one true copy in 200 in cross-validation.

| held out | rival pairs | false copies | with the sum | with the forest | true pairs | copies | with the sum | with the forest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| filled by hand | 4,158 | 0 | 0 | 0 | 176 | 172 | 172 | 172 |
| FUNSD | 711 | 6 | 6 | 4 | 456 | 358 | 350 | 358 |
| answer sheets with many marks | 54 | 0 | 0 | 0 | 24 | 23 | 23 | 23 |
| answer sheets with few | 54 | 11 | 4 | 4 | 24 | 19 | 19 | 19 |
| invoices | 378 | 16 | 10 | 12 | 56 | 41 | 41 | 41 |
| tax form W-8BEN | 180 | 23 | 16 | 1 | 40 | 15 | 14 | 14 |
| tax form W-9 | 270 | **113** | 77 | 76 | 48 | 31 | 31 | 31 |
| drawn forms | 2,520 | 13 | 6 | 6 | 560 | 418 | 409 | 417 |
| drawn stands | 2,520 | 115 | 98 | 110 | 560 | 502 | 501 | 502 |
| 150 photographs | | | | | 1,200 | 1,195 | 1,188 | 1,175 |
| all | 10,845 | 297 | 217 | 213 | 3,144 | 2,774 | 2,748 | 2,752 |

**Why not.** Over 70% of the false copies stay, and recall falls. Set to lose no true copy in cross-validation, the sum left 285 false ones and still lost 8 true ones. The forest left 278 and lost 2.

**What we learnt.** Large handwriting was told apart already. The errors lie in dense print with small typed entries, where 42% of one form's pairs are copies. Two of those look much like a rescan by these signs, and
21 false copies even outscored the true one. The set is small, but we would next try features that record the entries, and no further fit.
