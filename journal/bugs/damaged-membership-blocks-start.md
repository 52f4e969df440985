# One flipped bit in `membership.json` stopped every start, and the message blamed the key

**Found by** the tester of the core, a model.

**Cause.** The file had no checksum, so damage showed only if it spoiled the JSON.

**Fix.** It has one, which is tested before the format. A file without one is believed, as before, and gets it at its next start. So the file can no longer be edited by hand
unless that field is deleted, which one test now does.

Beside it, a file that opened but could not be read passed for an empty one, so `--join` would have overwritten a sound membership. That now stops the start.

**Cost.** A new field, `checksum`, which must be deleted to edit the file by hand. A file that cannot be read now stops the start.

**Tests.** `test_a_damaged_membership_is_written_again_from_an_invite` and `test_a_membership_that_cannot_be_read_is_not_taken_for_damaged`.
