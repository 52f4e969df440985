# One night's outage let `--delete` drop the texts that it had spared

**Found by** the tester of the clients, a model, with random histories of URLs on real peers. 0.5.0 has it too.

**How it showed.** `--delete` kept a listing, because its renamed rescan lacked its title. On a night when the rescan could not be fetched or read, the listing went. Later syncs exited with 0.

**Cause.** Heirs were sought only among the pages that this run had read. An unreadable file stops deletions only if it has no listing, and the rescan had one.

**Fix.** The listings of a file that cannot be read stand in for its pages. The message then offers no command that gives it the texts, since it is not known which page should get them.

**Not taken.** Sparing every listing with a text while any file is unreadable. One dead URL would then keep deleted pictures public.

**Cost.** A read of a look for each such listing that lacks a kind of text, and only if a listing with texts is about to go.

**Test.** `test_a_rescan_that_cannot_be_read_keeps_the_texts_that_it_lacks`, whose two cases failed before.

**Later.** A tester of that fix, a model, did the same with a night of placeholders, and with blanks at URLs that were signed anew. Earlier listings now stand in whenever none of a file's pages is listed under its name, and so do those that wait for a signed URL.
No command is offered that would give the texts to the placeholder. The test is `test_a_night_of_placeholders_drops_no_texts_that_a_rescan_lacks`.

## A missing row

The same tester left the rescan's row out of one export. Both listings went, and the rescan returned without a doubt, since a page that has a deleted listing of its own looked no further.

**Fix.** A returning page is in doubt if it lacks a text of a lookalike that was noted before it, was deleted in the same run, and has not returned. Both answers keep the texts that the page had.
We could not reuse the doubt of a new picture, whose "another work" clears all texts.

**Not taken.** Sparing the original when its lookalike goes too, which would keep a deleted series public. Asking about every deleted lookalike, which would stop most fillings of a form that return.

**Cost.** One question for a later filling of a form that returns alone, and lacks a kind of text.

**Still open.** An original and a rescan that were first synced together raise none, since they look like two fillings of one batch. To tell, the note would have to say what `--delete` had spared it for. `test_a_rescan_that_was_first_synced_with_its_original_is_offered_the_texts` is expected to fail.
The tester of this fix, a model, showed that, and that a rescan which returned scanned once more raised none either. It does now.

**Test.** `test_a_rescan_that_was_deleted_with_its_original_is_offered_the_texts`, which was an expected failure, and `test_an_original_that_was_deleted_with_its_rescan_returns_without_a_doubt`.

**After 0.6.0.** Those of one run now raise the doubt too, and that test passes. It costs a question for a filling of a form that returns alone, and lacks a kind of text that another of its batch had.
