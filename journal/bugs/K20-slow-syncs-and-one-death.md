# With slow disks everywhere, one death stopped reads for most of a minute (open in part)

**Found by** the tester of the record, a model, and known before from the simulator. Each of five disks took writes once in 4 s. After one death, some images were `busy` for up to 46 of 90 s.

**Cause.** A voter renewed no lease and [confirmed](K6-frozen-clock-serves-removed-image.md) no read from when it accepted an epoch until it learnt the result, which takes a sync or more.

**Fix.** It goes on with both for a holder that the accepted value keeps, if every majority of that value's voters shares a run with every majority of the present ones. Whichever epoch drops the holder then needs the vote of one that stood by it.
That covers the same voters, and one more or fewer. `tests/models/succeeding.pml` holds for up to seven voters, and fails without that condition. `leases.pml` now renews after such a vote too.

**Rejected, by reasoning.** The finder proposed it for any value that keeps the holder. Voters that accepted and never learnt could then renew it for ever, while other voters drop it.

**Still open.** Two runs on real peers, on a busy machine, gave 16 and 6 s for the worst image, where the test allows 8. We read the logs of the second. All images failed together, twice for 3 s, and the logs twice say that a disk
[had stalled](stalled-disk-hangs-requests.md). A change that misses one of the disk's openings waits 8 s, and after 5.5 s the peer takes its disk for hung and falls silent on purpose.
We did not try to keep such a peer answering reads. An exchange of one voter for another also still pauses a range's reads for its vote.

**Tests.** `SlowDisks.OneDeathStopsNoReadsOfTheOtherHolders`, which fails without the fix, two of `ConfirmationRules`, and two mutations. `test_one_death_among_slow_disks_stops_reads_only_briefly` is still expected to fail sometimes,
but over 40 s fails it for real.

**Cost.** None known.
