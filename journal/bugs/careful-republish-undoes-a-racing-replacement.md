# A replacement with `unless_removed` can undo a replacement that it overlaps (open)

**Found by** the tester of the record of requests, a model.

**How it showed.** A name lists an old image. One client replaces it by a new one, while another sends the old one again with `replace=true&unless_removed=true`. In either order the new one would remain.
When they overlapped, both got 200 and the old one remained, in 31 of 40 races in each of the tester's two runs. With 1.5 s between them that never happened.

**Cause,** by reading. `Publisher::is_superseded` lets the first count as having gone just before the second, though the second would then have been refused.
If the first does take a turn, the second can still end it before its tombstone for the old image has arrived.

**No fix was tried,** for lack of time. A winner would have to show that it has `unless_removed` and amends a listing, so that rivals take a turn. It would also have to give up on seeing a live namesake with a tombstone for its own listing.
That second rule would stop a sync from [backing out](backing-out-of-a-replacement-loses-both.md) of an unfinished replacement, so it needs care.

**Test.** `test_careful_republish_in_a_race.py`, the tester's script, is expected to fail where the two overlap.
