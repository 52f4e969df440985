# A merge takes all of a listing's texts from one side

**Open.**

**Found by** the tester of recovery, a model, on real peers.

**How it showed.** Six of seven peers were down. After `recover` the folder was synced without texts, as the command advises. Then all six returned, and a backup was restored too. Yet 9 to 18 of 80 listings had no texts, and served their withdrawn thumbnails. The tester of suspected bugs, also a model, gave 20 listings new titles on one side of a `recover` and new rights on the other. The merge lost all 20 titles. Each showed in 3 of 3 runs.

**Cause.** A listing's texts are signed and ranked as one. `combine` lets the later listing stand whole, and cannot tell a text that its writer gave from one that was left out or carried along. A new listing also gets a fresh `withdrawal_stamp`.

**Not yet tried.** Note in each statement what its writer gave, or stamp each text. Give a new listing no `withdrawal_stamp` unless `thumbnail=` was given. Let `recover` advise restoring first.

**Test.** `Forks.EditsOfDifferentTextsBothStand` and `Forks.APublishWithoutTextsErasesNothingThatOnlyTheOtherSideHas` are expected to fail.
