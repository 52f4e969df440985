# Publishes of one image stayed `busy` after thousands of its listings had ended

**Found by** CI on [the work after 0.5.0](../left-out-after-0.5.0.md). The set-up of `test_an_image_with_6000_ended_listings_aborts_no_holder` got `busy` for 90 s on five peers with no fault.
Its author suspected a new rule of the door, and the dates. Neither is needed: 0.5.0 failed one of two runs on one core of a crowded machine, and the other took 299 s.
That later work failed its one run on five crowded cores, while it published the one image under 1,500 names.

**Cause.** For each arriving listing, the record's first holder read and parsed all the image's listings. A publisher's room bounds the live ones, but nothing bounds the ended ones.
A hundred publishes at once then held its thread for about a second, and for several on starved cores. The log of the slow run shows holders being suspended in turn.
The run in CI left no logs, so that this was its cause too is inferred. Its message was of postings that came late, and ours was the door's.

**Fix.** `StoredRecord::read_beside` picks, from the names in memory, the arrival's own slot and those that no removal of all has ended. It reads only those.

| the first holder's CPU for 1,500 publishes, s; one run each | after no ended listing | 1,500 | 3,000 |
| --- | --- | --- | --- |
| 0.5.0 | 3.2 | 7.8 | 13.0 |
| now | 3.2 | 6.3 | 7.4 |

The unchanged test then passed on that one core in 65 s.

**What remains.** Each arrival still parses its publisher's live listings, which is 2 ms among 750, and those that were ended one by one. The clean-up's share of the figures was not measured.

**Test.** `CrowdedImages.AnArrivalIsJudgedWithoutTheOtherListingsThatARemovalOfAllHasEnded`.
