# A merge took all of a listing's texts from one side

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** Six of seven peers were down. After `recover` the folder was synced without texts, as the command advises. Then all six returned, and a backup was restored too. Yet 9 to 18 of 80 listings had no texts, and served their withdrawn thumbnails. The tester of suspected bugs, also a model, gave 20 listings new titles on one side of a `recover` and new rights on the other. The merge lost all 20 titles. Each showed in 3 of 3 runs.

**Cause.** A listing's texts were signed and ranked as one. `combine` let the later listing stand whole, and could not tell a text that its writer gave from one that was left out or carried along. A new listing also got a fresh `withdrawal_stamp`.
For the same reason an edit undid the other side's `thumbnail=true`, which we found while fixing this.

**Fix.** At level 2, [each part has its own stamp](../merging-part-by-part.md). A listing that was stored at level 1 still counts as giving every part.

**Cost.** 7 to 27 bytes in each listing and each catalogue entry. A publish that follows a removal of that listing sends its record twice. Searches do nothing more.

**Tests.** `Forks.EditsOfDifferentTextsBothStand`, `APublishWithoutTextsErasesNothingThatOnlyTheOtherSideHas`, the six after them, and `Recovered.ASyncOfALostListingErasesNoTextOrWithdrawalThatReturns`.
