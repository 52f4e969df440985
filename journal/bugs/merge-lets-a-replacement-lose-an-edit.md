# A merge lets an unfinished replacement lose an acknowledged edit (open)

**Found by** the promise check at d43f1070, as `run --wide --partitions --peers 16 --seed 8000402 --rate 25 --faults recover_beside_live_holders online_restore`. A seed does not repeat the timing.
Other jobs starved that run from about 90 s on, but a backup at 85 s already shows the fault.

**How it showed.** An edit of a listing's rights was acknowledged while a replacement of its name ran. A partition began just then, the replacement was `busy`, and `recover` rebuilt the old image's range without its live holders.
After they had handed in their records, the old image was gone, and the new one had the rights from before the edit.
The catalogue kept the old listing with the edited rights. It showed as `lost` 14 minutes later, also after a removal by id, which counted 0. That failed `catalogue_is_current`. `edits_are_kept` excuses writes that overlap a fork.

**Cause.** We read these from the backup:

| statement | stamp, ms | version |
| --- | --- | --- |
| the publish | 0 | …810 |
| the replacement's tombstone, in the record | 482 | …819 |
| the edit, only in the catalogue | 488 | …822 |

Within one network the edit outlives that tombstone, and the replacement must read the texts again. But against a tombstone, `merge_into` in `absorb_merge.cpp` ranks a listing by its publish, so that an edit undoes no removal.
It does that for a replacement's tombstone too. The new image's first holder probably sent the tombstone to the rebuilt range, which had no edit to object with.

**No fix was tried.** A tombstone that `counts_as_replaced` should probably be compared with the listing's own rank. `tests/models/absorbing.py` needs that case first. We did not trace why the removal left the catalogue's entry.

**Test.** None yet.
