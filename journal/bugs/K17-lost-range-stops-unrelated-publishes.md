# One lost range made unrelated publishes `busy`

**Found by** [the work on retries](../write-retries.md), which left it open.

**Cause.** A first holder with four records that it cannot finish refuses all new ones. Records that need a lost range stay so until `recover`.

**Fix.** Once one has been stuck for 45 s, the refusal says so. The coordinator then saves a tiny entry in each range that its publish needs, and is let through if that works.
So no record is stored that would most likely be stuck too. If all holders of such a range are known to be gone, it answers at once.

**Not chosen.** Asking those ranges for a version proves too little: a first holder hands one out even if its holders are full or dead. Trying the ranges at every
refusal would make an overloaded network pay for the publishes that it turns away.

**What is left.** Unrelated publishes are still `busy` until that 45 s has passed. A holder that loses only large datagrams passes the trial.

**Cost.** One more round of writes for such a publish, and one entry for each range, which stays. A listing and a refusal each have a new field or kind.

**Test.** `TidyingBesideALostRange.RefusesOnlyThePublishesThatNeedIt`. The mutation is `debt-bars-all`.

**Expected to fail.** `TidyingBesideALostRange.RefusesNoOtherPublishAtFirstEither`.
