# A sync with `--replace` brought back what was removed

**Found by** the tester of the clients, a model.

**How it showed.** A removed page returned when another page was rescanned. Without the cache, a removed rescan returned and replaced the
scan that was kept.

**Cause.** Removals were not looked for if the file was unknown to the cache and had a namesake. That was meant for a file that is put back
in its successor's place.

**Fix.** A sync always looks for removals, and an earlier image stays if the page in its place is skipped.

**Cost.** To go back to an earlier scan, give that file alone.

**Test.** `tests/end_to_end/test_syncs.py`: `test_a_removed_page_stays_removed_through_rescans` and
`test_a_removed_rescan_stays_removed_without_the_cache_and_the_next_is_published`. It failed before the fix.
