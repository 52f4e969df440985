# Removing a folder took a picture that had moved out of it

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** `remove inbox` took the only listing of a picture that had since been published from `archive`. The removal of earlier scans had caused this.

**Cause.** Every image that a path had ever held counted as an earlier scan of its file.

**Fix.** It counts only if no other path has published it since. Otherwise it stays, and the command says that another image keeps the name.

**Tests.** `test_removing_a_folder_spares_what_has_since_been_published_from_another` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.

**Cost.** It changes only the commands, and no format of the peers. Its time was not measured.
