# `--delete` removed the listings of an unmounted subfolder

**Found by** the tester of the clients, a model. It needed no `--force` if rows with listing names had Windows paths or bare names, or if the subfolder's name was not UTF-8.

**Cause.** It rebuilt the missing file's path from a row or a name, and took a folder that never existed for a safe one.

**Fix.** It walks the real subfolders, and asks of each whether the listing may have lain there. A name that is a path says so. Otherwise the note has hashes of the file's folders.

**Cost.** 8 bytes for each folder above a file, in notes of manifests that give names. Those notes are written once more. Until then, any empty subfolder asks for `--force`.

**Tests.** `test_an_unmounted_subfolder_is_noticed_however_its_files_are_named`.
