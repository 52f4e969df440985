# One bad page at a log's head costs both copies of the notes

**Open.** Version 0.5.0 has it too.

**Found by** the tester of [the fix for manifests](bad-page-in-the-log-voids-sound-files.md), a model, on real peers.

**How it shows.** One page near the head of a peer's log was zeroed. As the last survivor it had all 100 images, but said that it had not joined and refused `recover`, in 4 of 4 runs. `mosaic restore` of its folder into a new network gave all 100.
Beside other holders, its copy had lost its date. So it was not erased as stale after 50 hours, and kept removed postings, in 2 of 2 runs. No answer showed them.

**Cause.** `Saver::start_log` writes the two copies of the notes with only a manifest between them.

**Not tried.** Put a page of filler between them, as between manifests. It was found after the last change to the peers of 0.6.0.

**Test.** `StoreDamage.NorDoesOneCostTheNotes` expects the failure.
