# Publishing an unchanged `list --csv` overwrote texts

**Found by** the tester of the clients, a model. One untitled page cleared all titles of its document, and a file got the title of its namesake in another folder.

**Cause.** Of two rows that contradicted each other, the later failed and the first was used.

**Fix.** If they fit a file or URL equally well, neither is used.

**Cost.** Such a file is left alone, and the exit code is 1. Rows that speak for single pages would be a new feature.

**Tests.** `test_a_list_changes_no_file_whose_name_has_several_sets_of_texts`.
