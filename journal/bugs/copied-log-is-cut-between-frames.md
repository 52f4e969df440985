# A copied folder whose log was cut between two frames restored short

**Found by** a model, [by halving a store's files](../what-a-backup-catches.md).

**How it showed.** The restore lacked the last images, and exited with 0. It takes the folder of a peer that was killed, since a clean stop leaves no entries in the log.

**Cause.** Such a log was, byte for byte, an earlier state of itself. We first took that for a proof that nothing could be done. It only shows that the writer must change.

**Fix.** Logs mostly had zeros ahead already, which the next write overwrites. Now they always have at least one, and say so in their first frame. So no prefix of a log is a state that it has rested in.
Requiring the mark of a clean stop would fail every folder from a crash, and those are the ones that get restored. A file with the log's length would need a second sync.

**Cost.** 17 bytes for each log, and one more system call for an append that outgrows the zeros, on the disk's helper thread. A peer that is killed between the two calls gives a false alarm. Its folder is restored whole even so.

**Not covered.** Logs that version 0.5.0 wrote.

**Test.** `test_a_copied_folder_whose_log_is_cut_between_two_frames_is_named`.
