# What a sync knew of a move was lost by the next

**Found by** the tester of the clients, a model. This file has eleven finds. A twelfth is [a rescan that was then renumbered](rescanned-and-renumbered.md).

**Cause.** A move counted only if one sync read both the old file and the new one, and the cache did not say which file a listing was written for. So each history that spread a move over
several commands was misread, most as two files that hold one picture. Several came from the fix that taught syncs of such twins.

**Fix.** The cache now notes, for each file, its last name, and for each listing, its last path. Three rules use that:
1. A picture has left a name if the file of that name no longer holds it, whether or not this command is for that file. [Links](a-link-counts-as-a-move.md) and [copies](copy-given-alone-marks-the-original-as-moved.md) were at first taken for moves. That is noted, and holds until the picture returns.
2. It brings the texts of the name that its very file last had, or else of the one that it has left last.
3. A removal belongs to the name that the file had when it was made, and follows the file from there.

| how it showed | now |
| --- | --- |
| a manifest gave a work's listing name to another file, which took its texts | a new name counts as a move, as a new path does |
| the newcomer at an old name was unread for one sync, and later took the moved picture's texts | rule 1 |
| a renamed file that was first published alone never got its texts | rule 1, for a file that is given alone too |
| after a rename and a rescan, a new picture at the first name took the texts | rule 1, although no file holds that scan any more |
| twins in a renamed folder both got the texts of one | rule 2 |
| a second rename brought back the texts of the first name | rule 2 |
| a listing that was removed by name returned after a rename, if the picture had another | rule 3 |
| a file that was renamed back, after its leftover name was removed, was skipped | rule 3: it was elsewhere then |
| the next sync undid a removal if the name also had an earlier scan | rule 3: only a later image shows that it was elsewhere |
| `--replace` removed a picture that had since got the same name from another folder | the listing's last path decides |
| `remove FOLDER` left the earlier scan of a file that was renamed since, or had a twin | a file's earlier scans follow it, and twins share their names |
| a lead: a twin that was removed by name returned if it was renamed and rescanned | rule 3 |
| a lead: after a rename, `--no-thumbnails` left the old name serving the thumbnail | it is withdrawn under each name that the picture has left |

A twin that is renumbered onto the other's name fails if their texts differ. Moving the texts with it was not tried: the listing would be read for one file and written for another.

**What is left.** Twins that change places by copying, or from another disk, keep the texts of their paths. Rules 2 and 3 need a file system with times of birth, and the cache.

**Cost.** Four more lines in the cache for each file, some 90 bytes. `remove` reads the record of a duplicate too. No format or protocol changes.

**Tests.** `tests/system/test_histories_of_files.py` has the tester's cases, and their `bug` variants failed without the fix. `test_twins_that_take_each_others_names_keep_their_own_texts` failed without the refusal.
`test_a_sync_does_not_take_the_last_listing_of_a_picture_that_it_skips` relied on the wrong skip of a file that is renamed back, and now skips a removed twin.
