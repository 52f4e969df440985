# A sync of 65 folders that shared a file never ended

**Found by** the tester of the clients, a model. It grew by about 50 MiB a second.

**Cause.** A note holds 64 claims. Each round of the plan dropped one that the next added again.

**Fix.** Only the first 64 folders claim it. One further claim stands for all that have no room, so `--delete` cannot end what they may have.

**Cost.** Deleting such a listing takes `--take-over`.

**Tests.** `test_more_folders_than_a_note_has_claims_can_share_a_file`.
