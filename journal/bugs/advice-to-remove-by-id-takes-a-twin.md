# The advice to remove an image by its id also unpublished its twin

**Found by** a tester of the fixes to syncs, a model. It was caused by [the refusal of rescans that may have moved](rescanned-and-renumbered.md).
The advice is fixed, and the needless refusal stayed open until the outcome below.

**How it showed.** A file got another picture, and was refused since an unchanged file looked like its old one. Removing that by its id, as advised, took the listing of a third file too.

**Fix.** If the image has other names, the advice is to give the file alone with `--replace` and its texts, which ends only this name. A page that has no heir gets like advice.

**What is left.** The refusal itself, also where the look-alike is a form of the same series. Giving the file alone ends it, and loses nothing.

**Not taken.** Passing over files that have not changed since the last sync. After a plain sync, or one that broke off, a rescan that did move is unchanged too, and its texts would
go to a stranger. The cache does not tell whether two pictures were in the folder at one time.

**Cost.** None known.

**Tests.** In `tests/system/test_advice_of_syncs.py`, `test_the_advice_of_a_refusal_spares_the_listing_of_a_file_that_has_not_changed` failed without the fix. It is the tester's, and now follows either advice.
`test_a_form_may_be_corrected_in_place_beside_others_of_its_series` is expected to fail, and requires that the advice works.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). Unchanged files are no rivals, so the open case passes. The advice removes one listing, by `--under`.
