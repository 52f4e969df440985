# One flipped bit, and an edit of the title erased the thumbnail from all four holders

**Found by** the tester of the core, a model.

**Cause.** A guard read the thumbnail for its objection, met the damage, and got nothing, which also means "has none". That read ended the peer's lead, but `Replicator::admit`
had tested the lead before the guards, and sent the objection. The coordinator built its next try on it.

**Fix.** A reason is sent only if the peer still leads after the guards. Otherwise the key is unsaved, and goes to the next first holder.

**Cost.** A write that meets damage must be tried again at the next first holder. That delay was not measured.

**Test.** `Crashes.AGuardThatMeetsDamageRefusesNothing`.
I saw that fail with the fix taken out.
