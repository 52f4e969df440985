# Removing a folder left the pictures of files that had changed

**Found by** the tester of the clients, a model.

**How it showed.** `remove scans` left the published picture of a file that had been retouched since the last sync, or whose rescan had been removed alone. If the file had been overwritten by another of the folder, it did so with exit code 0 and no remark. Nor could a removal that was cut off before the earlier scans be finished by repeating it.

**Cause.** Earlier scans were looked for only under the names of the images that the file holds now.

**Fix.** They are also looked for under the name with which the file was last published. The cache has only hashes of names, so that name is found in the records of the images that the path has held. Earlier names do not count, since one path may serve for many works. What has been published from another path since is spared, as before.

**What cannot be told.** A file that was moved out of the folder and not published since looks like one that was overwritten, once another file has its path. Its picture goes with the folder, as it already did if the folder was synced between.

**Tests.** `tests/bugs/test_removing_changed_folders.py`. Seven of its eleven cases failed before the fix. The others guard against removing too much, or against two files taking one image at once. `test_removes_a_folder_by_what_its_files_hold_now` required that the picture stays, to show that a changed file is read again. Its successor shows that by a listing of the file's new image.

**Cost.** One more read for each other image that a path has held, and an entry in memory for each change that the cache knows of. Neither was measured. The cache's format is the same.
