# A replacement with `unless_removed` could undo a replacement that it overlapped

**Found by** the tester of the record of requests, a model.

**How it showed.** A name lists an old image. One client replaces it by a new one, while another sends the old one again with `replace=true&unless_removed=true`. In either order the new one would remain.
When they overlapped, both got 200 and the old one remained, in 31 of 40 races in each of the tester's two runs. With 1.5 s between them that never happened.

**Cause.** `Publisher::is_superseded` let the first count as having gone just before the second, though the second would then have been refused.
And if the first does take a turn, the second can still end it before its tombstone for the old image has arrived.

**Fix, in part.** A replacement with `unless_removed` whose image is listed already notes no claim, like one with `replaces=`. So it stands in for nobody, and its rivals take a turn.
Of 76 simulated overlaps, 22 lose the new image without that rule, and 6 with it. The tester's script passed 6 runs of 40 races each.

**What remains** is the second cause. Also, by reading: if the first has `unless_removed` too, its turn is [refused](careful-loser-of-a-race-is-refused.md), where it used to succeed in vain.

**An attempt at the rest, which was not kept.** Once a replacement's tombstones are saved, no listing with `unless_removed` can follow them. So it then read the live listings that it had ended,
and answered `busy` if one had survived with no claim and a tombstone for the new listing. None of 304 simulated overlaps lost the new image, nor did any of 120 races on real peers, and backing out still worked.

But that is one more read in every replacement, which redraws the simulator's runs, and seed 5 of `--uneven` then failed. A machine was capped at 64,000 bytes a second, its peers were suspended only after 14 to 15 s,
and a plain publish that began after 10 s missed its limit of 5 s. A plain publish does not make that read, so this seems to be a weakness of suspension that the new run merely met. There was no time to find its cause.

**Weighed and not tried.** The second could give up on seeing a live namesake with a tombstone for its own listing, which needs no read. But it cannot tell a replacement that is under way from one that has failed,
so a sync could no longer [back out](backing-out-of-a-replacement-loses-both.md) of one.

**Cost.** The rival waits for a winner in vain before its turn. Racers that all bring the listed image with `unless_removed` each need a turn, and can be `busy`. The tester of the last fixes to the peers, a model, had 12 of 24 such requests refused with four racers 200 ms away, and none before the fix (`test_racing_replacements.py`, an expected failure).
In its 400 mixed races, undone replacements fell from 53 to 2, and races with a refused new image rose from 19 to 53. We kept the fix, since a wrong answer is worse. No format has changed.

**Tests.** `OverlappingWrites.ARepublishThatMayUndoNoRemovalStandsInForNoReplacement`, with the mutation `careful-republish-stands-in`. `ARepublishThatMayUndoNoRemovalBacksOutOfAnUnfinishedReplacement` guards backing out.
`ARepublishThatMayUndoNoRemovalWouldUndoNoAcknowledgedReplacement` shows what remains, and is skipped. `test_racing_replacements.py`, the tester's script, may still fail.

**Outcome.** Fixed: [a replacement must hit](../judging-tombstones.md), and goes round again if the republish has outrun its tombstone. That needs no further read. None of the 76 overlaps loses the new image. Careful racers [can still be `busy`](few-distant-racers-are-busy.md).
