# A picture that moved to a file which was not read lost its listing

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** In a renumbering, one file was half copied or had no manifest row. Its picture was replaced by the one at its old path, which got its texts.

**Cause.** A survey with gaps was taken as whole.

**Fix.** If a file failed, an image that no file is known to hold is replaced only by a copy of itself. Otherwise it stays, and the command says why.
A file without a row counts only if it is as long as the image's file was, since a folder may have many for good, and reading them would slow each sync.

**Cost.** While a folder has a broken file, each replacement takes a search, and one by an unlike picture waits until that file is mended or the changed one is given alone.

**Tests.** `test_a_moved_picture_whose_file_fails_keeps_its_listing_and_texts` and `test_a_moved_picture_whose_file_is_skipped_stays_listed` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.
