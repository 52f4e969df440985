# Most of 64 racing replacements were `busy`, and blamed the holders

**Found by** the tester of listings, a model. Nothing was lost, and one image remained.

**Cause.** Replacements of one name take turns, since each takes over from the last. A turn is three saved writes in a row, so 64 of them cannot be relied on to fit a deadline of 10 s, however well they
are spaced. The manual's "all succeed" had no such bound.

**A first attempt** only named the rivals in the answer, and weakened the manual. 55 of 64 were still `busy`.

**Fix.** A loser needs no turn if the winner's result would be the same had the loser gone just before it. That holds unless the loser sets a text that the winner left out,
changes the withdrawal, or brings more to the same image. It then waits until the winner is done, and answers with `replaced` 0. The others take a turn, and stand in for the rest in theirs.

The winner must have a later claim than the loser's first. Otherwise a write that its client had given up could swallow a later one. For that, a claim is now saved in its own epoch, since
a first holder that has been replaced hands out low versions. The loser writes no tombstone at its own version, which could end a rival's listing of the same image, but [one below every version](loser-of-a-race-is-not-replaced.md).

**What is left.** A replacement with `replaces=` spares other images, so it stands in for nobody. Dozens of those on one name still take turns, and name their rivals when they are `busy`.

**Cost.** Two new fields in a listing. A replacement saves its done mark by itself and at once, which is one more write, after its answer.

**Tests.** `test_64_racing_replacements_of_one_name_all_succeed`, `Replacements.OfDozensAllSucceedAndNoTextIsLost` and `NoneIsAcknowledgedWhileTheOldImageIsListed`. The mutations are
`superseded-loses-a-text` and `superseded-too-soon`. `ThoseWhoseTurnDoesNotComeAreToldOfTheirRivals` needs some to fail, and so now uses `replaces=`.
