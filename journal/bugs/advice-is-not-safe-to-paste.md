# Advice to remove was not safe to follow, or to paste

**Found by** testers of the clients, models, in an earlier attempt whose code was lost. The fixer, a model, reproduced the first case below, and found the others by reading.

**How it showed.**
- For a changed file, `remove FOLDER` advised a removal by id. That also took the listing of a sound twin in another folder.
- `--replace` advised to remove a kept name "by hand". By name that takes the file's present picture too, and by id the picture's new name.
- Names and paths in advised commands stood bare or in double quotes, where a shell splits or expands them.

**Cause.** The commands can remove all names of an image, or all images of a name, and the advice did not ask which is safe.

**Fix.** The id is advised only for an image with one name, and the name only if it has one image. Otherwise the advice is the web page, which removes one listing.
A kept name is ended by giving its file alone with all its texts, and with `--name` if the user chose that name. The first advice lacked that, as the tester of the clients' fixes, a model, found. Other advice to use `--name` says that it takes every image of the name.
`shell_word` quotes each name or path in a command, also in those of `init` and of a missing publisher key.

**Tests.** In `tests/system/test_removing_changed_folders.py`, the advice is now run by a shell. `test_a_changed_file_spares_a_copy_from_elsewhere`, `test_the_advice_can_be_pasted_into_a_shell`
and `test_no_command_is_advised_where_each_would_take_a_sound_picture` failed without the fix, since no such advice was given. The quoting in the other messages has no test.

**Cost.** Up to two more reads for a file that fails.
