# A picture that had not moved took another file's texts

**Found by** a tester of the fix in [the survey of a folder](renumbering-gives-each-picture-its-neighbours-texts.md), a model.

**How it showed.** A touched file got the title of its former twin. A new document's cover sheet got the title and rights of a document in another folder. The survey had caused both.

**Cause.** A changed fingerprint passed for an arrival, and any name outside the sync for one that the picture had left.

**Fix.** A listed picture takes texts only if it [has arrived](file-with-a-twin-loses-texts-and-withdrawal.md). A name that no file of the sync has gives its texts only if its
file has vanished from this folder, or if the cache last saw the picture in a file with the very same pages, or does not know it.

**What remains.** A whole file that is copied to another folder under another name starts with the first one's texts, since that looks like a move.

**Tests.** `test_a_file_keeps_its_title_when_its_twin_gets_another_picture` and `test_a_first_publish_takes_no_texts_from_a_document_in_another_folder` in `tests/system/test_moves_and_twins.py`. The tester saw each case fail before the fix, and its control pass.

**Cost.** It changes only the commands, and no format of the peers. Its time was not measured.
