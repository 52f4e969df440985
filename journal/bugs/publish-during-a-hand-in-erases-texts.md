# A publish during a hand-in erased the texts that were on their way

**Found by** the tester of recovery, a model. Publishes that gave only the rights were acknowledged, and the titles were empty once the hand-in had ended, in 3 of 3 runs.

**Cause.** Only reads waited for a hand-in. The probe was answered from the incomplete store, and the new listing won whole.

**Fix.** The first holder refuses probes while their key awaits a hand-in. The coordinator, which heeds its own notices too, asks again until its deadline. The objection is `in_debt` with a flag, so publishers of 0.5.0 answer `busy`.

**Cost.** Publishes into those ranges are `busy` while the hand-in lasts. That includes new images, which nothing tells apart.

**Test.** `StalledRejoin.HoldsBackAPublishThatMayHaveToKeepItsTexts` failed before.
