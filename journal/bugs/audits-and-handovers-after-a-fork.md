# A word that both sides of a recovery retired (fixed)

**Found by** the promise check on 104 peers, seed 380406. After `recover` beside live holders, the audits of 72 images gave `min_copies` 0, though every search was right.
Two more runs of that command passed, and the first run's logs were gone. So the simulator now audits every image after a recovery, and
seed 55 of `--wide fork --peers 16 --storms 1` showed the same, as 1 of 80.

**By different plans: a wrong audit.** Lookups, removals and the repair follow all of a word's plans, and the audit followed only the winner. No posting was lost: the checker found
them all in the stores, and the same run passed once the audit followed every plan. That the real run had this cause is inferred.

**By the same plan: a loss.** This was found by reading, in the search for the first. Both sides can have one plan, since merges and stripes are not random, and writers offer a frozen plan again.
A holder deleted its list on hearing that the plan had been carried out. If the overruled holders finished first, the rebuilt word lost whatever it had yet to copy, and no trace stood for those postings.
Now a rebuilt range believes only its own holders. A holder that missed the last write asks the others.

**Tests.** `RebuiltWords.AnAuditCountsTheCopiesUnderEitherPlan` and `RecoveredWords.AHandoverGoesOnIfTheWordRetiresElsewhereByTheSamePlan`.
