# With slow disks everywhere, one death stops reads for most of a minute (open)

**Found by** the tester of the record, a model, and known before from the simulator. Each of five disks took writes once in 4 s. After one death, some images were `busy` for up to 46 of 90 s.

**Cause.** A voter renews no lease from when it accepts an epoch until it learns the result, which takes a sync or more.
[Confirmed reads](K6-frozen-clock-serves-removed-image.md) stop for that whole time too, where the rest of a lease used to cover up to 3 s. We did not measure the case again.

**Rejected, by reasoning.** The finder proposes renewing the lease of a holder that the accepted value keeps. Voters that accepted and never learned could then renew it for ever, while the voters of a later epoch drop that holder.

**Not tried.** It should be safe if the accepted value keeps the same voters, since any later drop then needs one of those that renew. That belongs in `tests/models/leases.pml` and `confirming.pml` first.
