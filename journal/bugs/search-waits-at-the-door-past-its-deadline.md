# A search waited at the door past its deadline

**Found by** the simulator's widened runs (seed 9 with `--wide`). At a peer that was stopped for 1,057 ms of every 1,120, a search with a limit of 2 s had no answer after 4.5 s.

**Cause.** Searches wait for room for the first 0.2 s of a crowded spell, and a gap of 0.2 s between two looks began a new spell. Every stop was such a gap. The search's deadline also began only after the door.

**Fix.** The deadline begins before the door. The wait ends at it, and 0.2 s after the search's own arrival at the latest.

**Cost.** A search that has waited has up to 0.2 s less time.

**Tests.** `FullDoor.KeepsNoSearchPastItsDeadline` and `FullDoor.RefusesASearchAsSoonAsItsPeerWakesFromAStop` each failed with its bound taken out. Neither sees where a search's deadline begins,
so `Searching.TheWaitAtAFullDoorCountsAgainstTheTimeLimit` was added. It failed with the deadline begun after the door, and with the door not told of it. `tests/mutations/search_limits.toml` has all four.
