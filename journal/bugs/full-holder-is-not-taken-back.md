# In a full network, a holder that was off for a minute is not taken back (open)

**Found by** the tester of replication, a model, on real peers. All ten peers ran again, yet some ranges kept two holders, and 4 to 16 of 48 removals were `busy`.

**Cause.** `Plan::staff` takes a full holder back only while it is a member. As a candidate it needs room for the whole range, although it has the copy.

**Not tried.** Surveying the peers that the history lists, while fewer than three serve.

**Test.** `KnownStops.AHolderOfAFullNetworkIsOffForAMinute` is expected to fail. It also requires service after an absence of a second.
