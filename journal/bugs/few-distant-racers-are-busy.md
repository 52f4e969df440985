# A few distant replacements with the listed image were all `busy`

**Found by** the tester of the record, a model, whose script passed with 100 ms of delay. A fixer, a model, lengthened the delay.

**How it showed.** Four clients replaced one name with the image that it had, each with another title. Often all four were `busy`.

**Cause.** The winner needs two tries, since the first holder hands it the stored listing. The losers paused for about 1 s, found no winner and claimed the name again. From far away a try takes longer than that, so nobody ever won.

**Fix.** A loser goes on looking for a winner for three times as long as its own try took, but for at most half of the time that it has left. Only the timing changes.

**Measured** on four holders and two delayed coordinators, with 20 races in each row. The counts are `busy` answers.

| delay | racers | bring | before | after |
| --- | --- | --- | --- | --- |
| 200 ms | 8 | the listed image and a title | 78 | 0 |
| 300 ms | 4 | the same | 54 | 0 |
| 300 ms | 2 | the listed image, and each a different text | 12 | 0 |
| 200 ms | 3 | the same | 18 | 7 |
| 200 ms | 3 | a new image, and each a different text | 11 | 11 |

**What remains.** Racers that set different texts each need a turn, and only so many turns fit in 10 s. See also [dozens of racers](replacements-of-one-listed-image-all-busy.md).

**Cost.** If the winner's coordinator fails, or the winner uses `replaces=`, a distant loser waits that much longer for its turn.

**Tests.** `Replacements.OfAFewDistantOnesOfTheListedImageAllSucceed`, and `test_four_with_the_image_that_the_name_has_all_succeed` on real peers.

**Outcome.** The winner now gets the stored listing with its version, and needs one try. Racers that bring the listed image with `unless_removed` still [each need a turn](careful-republish-undoes-a-racing-replacement.md), which `test_racing_replacements.py` shows.
