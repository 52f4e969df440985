# A publish that met a flipped bit aborted the first holder

**Found by** the tester of the record, a model. The holder died of "only the first holder hands out versions", in 4 of 4 runs.

**Cause.** The probe's guard read the damaged listing, which ended the lead. The replicator looked at the lead again only if a guard objected.

**Fix.** It looks just before it hands out a version, and otherwise calls the key unsaved. That covers the probes of notes too.

**Cost.** None.

**Test.** `Versions.ComeFromTheNextFirstHolderIfAGuardMeetsDamage` aborted before.
