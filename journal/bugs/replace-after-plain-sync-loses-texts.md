# Following the advice to `--replace` lost the title, link and rights

**Found by** the tester of the clients, a model.

**How it showed.** A rescan was synced, the command said "see --replace", and doing so removed the only listing that had the texts.

**Cause.** Only a new listing took over texts, and the plain sync had already made one without any. The peer had the same mistake, which
replace-after-plain-publish-loses-texts.md covers.

**Fix.** A page takes each text that it lacks from the images that it replaces, the latest first. With one such image the peer hands the
texts on, so that an edit which overlaps the command is kept too.

**Rejected.** Copying the texts in the plain sync would give one picture's title to another that merely took its path, with no `--replace`
to say that they are one work.

**Cost.** A text that was cleared on purpose on the new listing is filled again, since an empty text does not say why it is empty. `--title
""` beside `--replace` clears it.

**Test.** `tests/end_to_end/test_syncs.py`: `test_replace_after_a_plain_sync_takes_over_the_texts_and_the_withdrawal`, and
`test_an_edit_during_a_replacement_is_taken_over` for the overlap. It failed before the fix.
