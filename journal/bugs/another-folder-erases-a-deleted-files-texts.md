# A sync of another folder erased the texts that a deleted file should get back

**Found by** the tester of the sync's fixes, a model. That folder published the same picture. The file then returned with no texts, or with the other folder's. No release had this.

**Cause.** [Texts that a listing has taken](erased-title-returns-from-an-old-deletion.md) were erased and outdated whoever had taken them.

**Fix.** Only a folder that had claimed the deleted listing erases its texts, and only its own listings outdate them for it. For any other folder, such as the same one after a move, every later listing still does.

**Cost.** A text that is cleared on the other folder's listing still returns with the first folder's file.

**Test.** `test_another_folder_leaves_a_deleted_file_its_texts`, which failed before. `test_a_cleared_title_does_not_return_from_before_the_folder_moved` guards the other side.
