# The page called listings changed that it had only not read

**Found by** the tester of the web page, a model.

**How it showed.** Publish was pressed 1 s after 181 published files were chosen, with new rights. 113 were refused as "changed or removed".

**Cause.** A name that has not been read by then overrides nothing, and the report had one wording for every such refusal.

**Fix.** The report gives the true cause. They are still held back: a read after the confirmation could take a later edit for one that may be overridden.

**Cost.** None.

**Test.** `test_a_change_just_after_the_confirmation_stays_until_it_is_overridden` in `tests/web/test_other_tabs.py`.
