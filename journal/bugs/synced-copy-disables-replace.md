# Once a copy of a folder was synced, the original's rescans lost their texts

**Found by** the tester of the clients, a model. Five syncs with `--replace --delete` succeeded, and left the rescan without texts beside the earlier scan.

**Cause.** A listing belonged to whoever had synced it last, even after that folder had let go.

**Fix.** It passes to the next claimant. While the later folder still has it, `--replace` hands its texts to the rescan and lapses its own claim.

**Cost.** None known.

**Tests.** `test_a_rescan_takes_the_texts_of_a_scan_that_a_copy_of_the_folder_keeps`, `test_a_listing_goes_back_to_its_folder_when_a_copy_lets_go`.
