# A peer whose data folder was deleted while it ran still counted as a copy

**Found by** the tester who followed up users' likely reports, a model.

**How it showed.** The folders of two of three running peers were deleted. Publishes were acknowledged and the health was `healthy`, though one disk had the data.

**Cause.** An open or mapped file stays writable and readable without its name, and its syncs succeed.

**Fix.** `FolderDisk` knows which files the peer has made or mapped and not itself removed. A sync fails if its file has no name any more.
Every 5 s the folder's time of change is read, and if it has moved, a helper looks for all those names. Either finding stops the peer with
a message. Its next start sees what is missing, and fills.

**Not taken.** Failing the sync alone, as the tester proposed, is not enough. If only the files are deleted, the store starts a new log
and goes on, with a manifest of files that are gone. An idle peer would never notice. inotify allows one user 128 instances by default, and a
machine may run more peers than that.

**What remains.** For up to 6 s after a file other than the log is deleted, the peer still counts as a copy of what that file held.

**Cost.** One `fstat` for each sync, and one every 5 s. A busy peer also looks up each of its files every 5 s, on a helper.

**Tests.** `RealProcess.EndsRatherThanSyncAFileThatWasDeleted` and `EndsWhenAFileIsDeletedWhileItIsIdleButNotForItsOwnRemovals`. Both failed without the fix.

**Expected to fail.** `test_a_peer_whose_segments_were_deleted_is_no_copy_from_that_moment`. It may pass, if the peers happen to look just then.
