# A misfiled ending never ends (open)

A first holder that flips a bit in the key of an ending, or in its plan's word, leaves the other holders an ending whose plan names another word. `Handovers::review` begins the handover of the plan's word, so nothing ever finishes the entry. Its holders count a handover in progress for good, also after the broken peer has gone.

It showed in 2 of 24 seeds of `FlippedBits` among 16 peers, both times in the broken peer's own ranges and under a key without postings. By reading, an ending that does not parse stays too, and if the key is a live word, writes to it can be refused for good.

`FlippedKey` in `lie_tests` stores such an entry, and is the expected failure. `FlippedBits` excuses these entries in the liar's ranges, and no other handover.

To try: let holders refuse an ending that does not name its key. Ignoring a stored one is not enough, since the guard and the planner go by its mere presence.

## Spoiled records

In 4 of those seeds a record in the broken peer's ranges was queued for tidying when the test looked. Three had a second listing entry beside the true one. Such a record does not look settled, and can be queued again every few minutes, for about 30 s. `FlippedBits` allows each peer as many as it stores unsettled in those ranges.
