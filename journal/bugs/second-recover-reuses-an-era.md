# A second `recover` set epochs back

**Found by** the tester of recoveries, a model. A network had been recovered once. After a power cut only its newest peer started, and was recovered.
In 3 of 3 runs, 12 to 21 listings then stayed in the catalogue after their removal, and about half of 100 publishes stayed `busy`.

**Cause.** Each range's era was counted on from its own newest known epoch. Routes are not stored, so after a restart nothing was known of a range in which no survivor had voted.
It got era 1 again, half of the time with a lower epoch than before. Catalogue entries and tombstones in the surviving ranges then outranked its new versions.

**Fix.** Each folder notes the highest era that it has heard of any range, and tells it in the muster. A recovery gives all its ranges the era after the highest.

**Cost.** The 200 eras now count a network's recoveries, and no longer each range's. A folder of version 0.5.0 gets its note when it first runs in a working network.

**Test.** `ForcedRecovery.AfterAPowerCutStartsALaterEraThanTheLastOneDid`.
