# Removing a folder left the pictures of files that had changed

**Found by** the tester of the clients, a model.

**How it showed.** `remove scans` left the published picture of a file that had been retouched since the last sync, or whose rescan had been removed alone. If the file had been overwritten by another of the folder, it did so with exit code 0 and no remark. Nor could a removal that was cut off before the earlier scans be finished by repeating it.

**Cause.** Earlier scans were looked for only under the names of the images that the file holds now.

**Fix.** They are also looked for under the name with which the file was last published. The cache has only hashes of names, so that name is found in the records of the images that the path has held. Earlier names do not count, since one path may serve for many works. What has been published from another path since is spared, as before.

**That fix deleted on a guess,** as the tester of the clients' fixes, a model, showed within the hour. A picture that had been moved out to keep it went with its folder once the rest were renumbered, and so did a work of an earlier batch whose folder had been renamed.
A file that was overwritten cannot be told from one that took the path of another. So the last name now counts only for a file that still holds what was last published from it. A changed file fails instead, with the id that stays. At first it advised `--name`, which two testers, both models, showed to leave older names and to remove other folders' namesakes. The id [could take a twin](advice-is-not-safe-to-paste.md), so the advice now depends on the case.
Files that have only swapped or shifted names within the folder do not fail.

**What remains.** The cache of 9d7d5af has no names, so until the first sync after the upgrade an overwritten file's picture still stays with no remark. `test_removing_a_folder_tells_of_what_an_overwritten_file_held` is expected to fail. No fix was tried.

**Tests.** `tests/system/test_removing_changed_folders.py`, of which seven cases failed before the first fix. Those of changed files now require the failure, and that its advice empties the catalogue.
`test_paths_that_serve_many_works.py` is the later tester's script, which failed for it. Its removal of a box may now exit with 1. `test_removes_a_folder_by_what_its_files_hold_now` was changed for the first fix, and is back as it was.

**Cost.** One more read for each other image that a path has held, and an entry in memory for each change that the cache knows of. Neither was measured. The cache's format is the same.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). The removal asks the network for the file's names, and fails for any other image that may be its own. The open case passes.
