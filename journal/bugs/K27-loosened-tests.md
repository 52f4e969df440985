# Tests that were loosened and never restored

**Found by** a reading of the history, by a model. [The review](../review.md#tests-that-were-changed-after-they-failed) had judged only some of them. Each old form was put back and run. Those
marked "failed" did so on the system as it stood, and the system was changed. The newer tests beside them stay.

| test, and the commit that loosened it | the old form | what became of it |
| --- | --- | --- |
| a few lookups close and open the door (cca8ba5) | 3 slow lookups refuse nothing, 7 more close it, 2 quick ones open it. Failed | **Restored.** A queue here counts only from the fourth wait in a row |
| writes wait while searches pass (cca8ba5) | at a queue of 70 ms all searches pass, and a write waits. Failed: 54 of 100 passed | **Restored.** While no search runs, a peer bears 75 ms of its own queue |
| writes are refused at once when searches are (cca8ba5, 13c2cea) | after a queue of 1 s. The later commit had gone back only to 3 s | **Restored**, with both times. So is the fixture's step of 1 ms |
| a peer of a network of 1,000 sheds a fifth at 50 ms (cca8ba5) | | **Replaced.** The door no longer knows the network's size, and shedding that early [lowered the peak](../door.md#wrong-guesses). The rule was to protect a network whose peers each run few searches, which `Teams.TenTimesWhatTheLinesCarry` now tests. That is [an expected failure](K15-slow-return-after-full-lines.md) |
| the estimates `Congestion` and `QueueGauge` (cca8ba5) | six tests of classes that are gone | **Replaced** at the time. `Signal.*` tell a queue from a longer path, and `Teams.ANewNetworkOnMachinesThatStall…` and `Teams.UnderCongestion…` test the extra time for silent peers. No rule lengthens it with the size of a founding any more |
| abandoned writes give up their turn (cca8ba5) | passed | **Restored** |
| a backlog of 400 writes waits at the caller (cca8ba5) | all answered in 2.5 s, none dropped. The transport alone answers 174 | **Expected failure**, since the transport has no window now. Through the layer of writes all 400 are saved in that time (`Writes.InABacklogAreAllSavedInTime`), though 41 are told `busy` first |
| writes to a silent peer wait at the caller (cca8ba5) | at most 10 of 50 are sent. All are | **Expected failure.** It costs only traffic, until the holder is suspended |
| background retries grow rare (0dcdfa9) | under 30 in 120 s. Failed with 56 | **Restored.** The longest pause is 6 s, not 2 |
| silent holders are left in peace (0dcdfa9) | a gap of over 8 s between large datagrams. Failed | **Restored**, by the same change |
| background writes take turns under congestion (1aa5568) | 1 of 10 is saved in 5 s. Failed with all 10 | **Restored.** Their messages leave 40 times the queue apart, except those of a handover |
| `lost_and_capped` with 2 machines of 20 (1934466) | every lost copy is replaced in 60 s. 42 ranges are not | **Expected failure** of that figure alone. A tenth is a mass outage, whose repairs wait 45 to 75 s on purpose, so that a partition copies nothing. The run of 90 s passes |
| the read-back (68adec7) | nothing is repeated after 120 s | **Restored.** A refusal is no longer excused for 10 s past the limit. In a long check whose first pass takes over 120 s, one `busy` now fails the run |
| a removal beside a slow disk (b80405f) | the disk stays slow, and no posting is left | **Restored** with the fix of [its cause](K7-removed-data-on-suspended-holder.md) |

Each expected failure has a ceiling that is asserted outside it: at least 160 answered and at most 380 drops (174 and 348 measured), at most 100 datagrams to the silent peer (92), and at most 50 ranges short of a copy (43).

**Cost.** After a long outage, unfinished publishes are taken up within 9 s instead of 3, and a first holder with four of them refuses publishes meanwhile. Under congestion, they and the erasing of removed postings
go more slowly.
