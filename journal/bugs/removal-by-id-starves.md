# A distant removal stayed `busy` beside a client that kept writing

**Found by** the tester of the record, a model. One client listed an image under one new name after another. All 9 removals from 150 ms away were `busy` after 10 s.

**Cause.** Refused for names that it had not read, the remover took a new version, which covered further names.

**Fix.** It keeps the version, below which there are only so many. That is not enough where the later write forces a new one: an edit, a publish with `unless_removed` as the sync sends it, or a replacement beside a [removal by name](removal-by-name-never-ends.md). There the remover asks the first holder to have those writes wait: after its second miss, or once the name's claim has changed. That lasts for 3 s at a time, in memory, and safety does not rest on it.

**Rejected on paper.** Letting the first holder choose the tombstone's version, which the publisher must sign. A version from the future, which would end publishes that begin after the removal.

**Cost.** In such a race the publisher's other writes to that image or name wait for some of the remover's round trips. It needs level 2.

**Tests.** `OverlappingWrites.ADistantRemovalGetsPastWritesThatNeverPause` and `test_a_removal_by_name_ends_beside_two_images_that_take_turns`.

**Expected to fail.** `OverlappingWrites.PublishesGetPastRemovalsThatNeverPause`, for the other way round: distant publishes are `busy` beside near clients that keep removing the image.
