# A corrected date made a closing shut out members that were off

**Found by** the tester of the operator's tools, a model. All holders' dates jumped ahead by 40 days.

**Cause.** Sightings aged by the calendar.

**Fix.** A running registrar meets each sighting on the day that it expires. One that is overdue by more has seen a jump, and is kept for 30 days of the run. Ageing by running time alone would need a new format of sightings.

**Cost.** A registrar that was off on that day keeps the sighting too, so `members` and a closing can list members that left long ago. A sighting that a jump takes to an age of 30 to 31 days is still forgotten.

**Test.** `Registrars.AJumpOfTheirDatesForgetsNoMember`.
