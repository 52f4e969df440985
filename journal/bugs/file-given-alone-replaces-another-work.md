# A file that was given alone replaced another work

**Found by** the tester of the clients, a model. After a copy of the folder had been synced, `box/1.jpg` with `--name-prefix` and `--replace` ended `1.jpg` and took its title.

**Cause.** A file found its earlier name only if its folder had been the last to sync it.

**Fix.** Any claim of the folder will do. Without one, the file fails and advises `--folder` if a folder above has synced the short name, or if the longer name is listed.

**Cost.** None known.

**Tests.** `test_a_file_that_is_given_alone_never_replaces_its_namesake_in_the_folder_above`.
