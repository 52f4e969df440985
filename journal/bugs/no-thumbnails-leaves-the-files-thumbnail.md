# `--no-thumbnails` left the file's thumbnail

**Found by** the tester of the clients, a model. The file had also been published alone, under a shorter name, and that listing served it.

**Cause.** Listings of other collections were passed over.

**Fix.** It also covers each listing that was synced from the file's path and has its look.

**Cost.** None known.

**Tests.** `test_a_file_loses_its_thumbnail_under_every_name_that_it_was_synced_with`.
