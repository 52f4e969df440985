# Backing out of a failed replacement lost both images

**Found by** the tester of the record, a model.

**How it showed.** A replacement was `busy` at full stores, or its coordinator died, and both images were listed. After 30 s the user removed the new one, and saw that the old one stayed.
Once there was room again, the old one vanished too. Backing out at once did no harm.

**Cause.** After 20 s the record's first holder began to finish the replacement, and waited to save the postings. It then sent the tombstones from what it had read before that wait.
A coordinator did the same for up to 10 s after its client had given up.

**Fix.** Before each try to send them, the holder checks that the listing is still live at that version. One that overwrote it carries the tombstones on. A coordinator sends them only while its client waits,
and otherwise leaves them to the holder.

**A gap in that fix,** found by the tester of the core's fixes, a model: a holder that was cut off or paused while it finished still took itself for the first, and trusted its stale store on its return. Both images went in 13 of 15 aimed runs.
It now also needs its lease. Of 15 runs since, 14 passed and one missed its set-up. `tests/system/test_unfinished_replacements.py` keeps the case with both faults, and begins again if they miss their moment.

**What remains.** A tombstone that was sent before the removal may still arrive after it. The replacement has then taken effect, as a `busy` write may. That [has been seen, and is open](late-tombstone-undoes-a-backing-out.md).

**Cost.** If a client gives up while the postings are saved, both images show until the holder finishes, which it begins after 20 s.

**Tests.** `TidyingWithoutAWord.AReplacementWhoseImageIsRemovedWhileItWaitsEndsNoOther`, `DeposedFinisher.BeginsNoTombstoneWithoutItsLease`, `AbandonedWrites.AReplacementEndsNothingOnceItsImageIsRemoved` and `tests/system/test_unfinished_replacements.py`.
