# `--delete` kept a deleted picture if any file had its name

**Found by** the tester of the clients, a model. That was a file of another folder, another view of the same object, or a removed picture that had taken the name. The exit code was 0.

**Cause.** It asked only whether the command had a file of that name.

**Fix.** That file must have the picture, or the path that claimed the listing and either a listing or its look. One that failed keeps only its own collection's listings.

**Cost.** None known.

**Tests.** `test_a_namesake_in_another_folder_keeps_no_deleted_picture`, `test_another_view_of_an_object_keeps_no_deleted_picture`, `test_a_removed_picture_that_takes_its_name_keeps_no_deleted_one`.
