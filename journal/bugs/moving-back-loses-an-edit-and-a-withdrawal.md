# A picture that returned to a leftover name kept that name's stale texts

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** After a file or folder was renamed, edited and renamed back, the edit and a withdrawal were lost.

**Cause.** A file with a known fingerprint never counted as moved, but renaming a folder leaves its files' fingerprints alone. Nor did a listed picture take texts from a name that no file has.

**Fix.** A picture [has arrived](file-with-a-twin-loses-texts-and-withdrawal.md) also if the cache says that it had left this name. It then takes the texts of a later listing whose file has vanished from the folder.

**Tests.** `test_folders_may_be_renumbered_back_again` and `test_a_file_may_be_renamed_back_again` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.

**Cost.** It changes only the commands, and no format of the peers. Its time was not measured.
