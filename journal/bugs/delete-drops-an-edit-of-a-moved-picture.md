# `--delete` dropped an edit of a picture that had moved

**Found by** the tester of the clients, a model. The edit came after the file was copied, or during its move.

**Cause.** Texts were protected for a file with a like picture, but not with the same one.

**Fix.** The listing stays until a file with that picture has its texts. A page that documents share may differ, since it has the texts of each.

**Cost.** Deleting one of two twins with different texts is in doubt.

**Tests.** `test_an_edit_that_the_pictures_other_file_lacks_keeps_its_listing`.
