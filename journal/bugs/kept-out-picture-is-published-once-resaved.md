# A picture that was kept out was published once its file was saved again

**Found by** the tester of the clients, a model. It was cropped between `remove --keep-out` and the next sync.

**Cause.** Only a sync that met the very same id noted its look.

**Fix.** `remove` notes the look of a file that was never listed, before the tombstone. Its rescan is then in doubt.

**Cost.** Such a file is read once more, and takes three more requests.

**Tests.** `test_the_rescan_of_a_file_that_was_kept_out_is_not_published`.
