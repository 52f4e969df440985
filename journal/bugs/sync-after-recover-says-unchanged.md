# After `recover`, a sync called lost images `unchanged`

**Found by** the tester of the operator's tools, a model.

**How it showed.** The catalogue listed 160 files, a tenth of which were not in the network.

**Cause.** The command went by the catalogue, which lies in another range than the record.

**Fix.** A page that its record or the catalogue lacks is published again, with the texts that the other still has. Lost postings show in
neither, and at first `recover` told publishers to sync without the cache. Now a sync audits each image that it would pass over, once the peer's directory has
a range that was rebuilt, or that has no live holder. A rebuilt range is known by its epoch, which leaps by 1,000 or more, so nothing is stored that the loss could take.
Dead holders count because the new route may not have arrived yet.

**Not chosen.** Auditing always makes every sync as costly as an exhaustive search for each file. A token that `recover` saves, and caches compare, is missing if
`recover` is broken off or too few peers are left to save it.

**Cost.** In a network that has had a `recover`, or one of whose ranges has reached epoch 1,000, every unchanged file costs an audit, for good. While a range
is lost, a sync of images that need it is `busy`. `GET /v1/images/ID/mine` has the new field `needs_audit`, and passes over the routes once.

**Tests.** `test_a_file_is_unchanged_only_if_its_record_says_so` and `test_a_sync_right_after_recover_puts_back_lost_postings`. Each failed before its fix.

**Outcome.** The audit and `needs_audit` are gone, since [the peers put back](../mending.md) every posting of a surviving record themselves.
