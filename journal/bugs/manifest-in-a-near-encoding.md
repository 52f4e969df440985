# A manifest in a near encoding was published with wrong texts

**Found by** the tester of the clients, a model.

**How it showed.** `--encoding latin1` on a sheet in windows-1252 published control characters for its quotes and dashes. `--encoding shift_jis` turned the `~` of a link into an overline.

**Cause.** Every byte is valid in the ISO encodings, and iconv's Shift JIS is the standard's, which has no tilde.

**Fix.** A manifest in an older encoding is refused if it yields U+0080 to U+009F. Shift JIS is read as CP932.

**What cannot be told.** A wrong encoding that yields only other letters.

**Tests.** `test_an_everyday_name_of_an_encoding_changes_no_text` in `tests/system/test_manifests.py`. Two cases failed before the fix, and the third is a control.

**Cost.** None in formats or protocol.
