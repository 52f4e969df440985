# A merge let an unfinished replacement lose an acknowledged edit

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

Within one network the edit outlives that tombstone, and the replacement must read the texts again. But against a tombstone, `merge_into` in `absorb_merge.cpp` ranked a listing by its publish, so that an edit undoes no removal.
It did that for a replacement's tombstone too. The new image's first holder probably sent the tombstone to the rebuilt range, which had no edit to object with.

The tester of recoveries, a model, then repeated the loss by a second way, in 3 of 3 runs. A merge stored the edited listing without its `origin` and `edited_at`, so the repeated replacement took it for an unrelated one.
A merge of the new listing dropped its tombstones and `inherited`, to the same effect.

**Fix.** A carried tombstone says so, and a merge ranks it against the edit itself. A merged listing keeps `inherited`, and a bit for each part that was ever edited.
`catch_up` counts those parts as edited by the merge. Where the tombstones are gone, it finds the old listing by ranks.
An edit whose stamp was below the tombstone's still lost at first. So the tombstone also notes the latest stamp that its replacement had read, and an edit need only pass that. `catch_up` then finds it by the [stamps of its parts](../merging-part-by-part.md).

| other option | why not |
| --- | --- |
| Rank every replacement's tombstone against the edit | An edit on another fork would bring back an image whose replacement was acknowledged |
| Keep `origin` and `edited_at` | They are versions, which mean nothing in a new network |
| A stamp for each text | It is exact, but every writer would have to keep them, and those of version 0.5.0 do not |

**Cost.** Up to 5 bytes in a catalogue's entry, and 3 in a carried tombstone. Peers of version 0.5.0 drop the fields, and merge as before.

**Not covered.** The bits do not say when a text was edited. So if a replacement has several old listings, a text that was edited long before can win over another listing's.
`tests/models/absorbing.py` has no `busy` replacements. We did not trace why the removal in the first run left the catalogue's entry.

**Tests.** `UnfinishedReplacement.*`, `EditWithAnEarlierStamp.*`.
