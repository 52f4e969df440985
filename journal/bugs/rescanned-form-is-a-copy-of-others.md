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

**Tests.** `SlipsWithAnotherEntryInEachFieldAreTwo` failed without the fix. The stand has only the measurement above.
