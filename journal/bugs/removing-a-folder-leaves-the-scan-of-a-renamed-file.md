# Removing a folder left a renamed file's first scan

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** After a rename and a rescan, each with a sync, `remove FOLDER` left the first scan listed under the old name.

**Cause.** Earlier scans were sought only under the file's present names.

**Fix.** The scans that were replaced under those names are looked up too, and lose the names that the cache says they have left.

**What remains.** A file that was rescanned and not yet synced has no listing. Its removal fails, says to use `--name`, and takes no earlier scan.

**Cost.** Two more reads for each file of a folder, and one for each scan that it has had.

**Tests.** `test_removing_a_folder_takes_the_earlier_scan_of_a_renamed_file` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.
