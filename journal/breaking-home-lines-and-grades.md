# Trying to break the relays, the second words and the new write rules

**The problem.** Everything since 1015d1dd had only its authors' tests. A tester, a model that wrote none of it, read the code and played faults on real peers, on five crowded cores. Each figure is from one run.

## Finds

| what a user would see | cause | outcome |
| --- | --- | --- |
| One peer has run while the others were off, or is the one old peer among newcomers. If it later returns on an old copy, **that keeps what was deleted meanwhile**. The others erase and refill sound copies when they return | The network's clock waited for a second peer's reading, and gained only a sixteenth on one. So that peer dated its copies far ahead | Fixed. Found by reading. Two new tests of `CopyAge` failed before |
| By reading, the same if the founder waits over four hours for the others | The wait counted on its clock alone | Fixed: a peer without a lineage or a seat does not count |
| Two near relays give seats but pass nothing on, and a farther one is sound. **None of 120 searches** is served, in the simulator | The client shunned only the latest, and took turns between the two | Fixed: it shuns eight, and 120 are served |
| A complete answer has no copy, since other edits hide the original: 77 of 197 hard queries, and 65 with the earlier rule | Not traced | [Open](bugs/edits-hide-their-original.md) |
| A folder of another founding with a damaged `membership.json` never exits | Older than these changes | [Fixed later](bugs/a-foreign-folder-stays-cut-off.md) |
| One TCP connection with well-framed junk costs a relay a whole core: 196 MB and 2.95 s of CPU in 3 s. A search just afterwards was complete | A stream ends only at a bad length | Stays. A new connection or UDP would do as much |

### The clock's cure

| option | |
| --- | --- |
| date a copy by its configuration's reading too | That reading stands still, so an epoch of 20 hours brings the bug back. Not built |
| take the peer's own calendar for the second word | A newcomer has no earlier reading to count from. Not built |
| **follow a decided configuration's reading, as before, up to 2^32 s** | Chosen. One voter's false reading can again age every copy once, which costs refills. Ignoring a true one gave wrong data |

## What held

| subject | what was played |
| --- | --- |
| promises, 104 peers on 13 machines | Seed 95104: two kills, a pause, a partition, a lost machine, an overload, a stuttering machine, a thin line and a crash of all. 19,716 requests |
| 5 peers, `--wide` | Seed 9501: ten faults, among them four kinds of `recover`, restarts of all, and two peers left |
| 3 peers, `--wide` | Seed 9503: eight faults, with empty and old folders, new addresses and two kinds of `recover` |
| 16 peers, `--wide` | Seed 9516: a `recover` beside live holders and a flurry. Only the foreign folder's exit failed |
| a publisher as its own hub | 100 peers, 48 publishes at once through one, and 366 collections there. Three times two peers died and four paused, and at last the publisher died with another. 4,510 were acknowledged and 1 was `busy`. 564 searches at once and 1,500 at the end found their image by postings. No audit counted under 3 copies |
| a relay's TCP port | Lengths of 0 and 65,535, HTTP and TLS are closed at once. Of 800 idle connections from 20 addresses 127 stay, for 72 kB and 0.05 s of CPU. 10,000 short ones cost 0.45 s. The seated client kept its relay |
| its IPv6 port | 15,000 junk datagrams of 0 to 9,000 bytes from 3,000 ports cost 0.12 s and 400 kB. None of 30 ports that listened got an answer |
| six clients on one relay | 18 searches at once for 25 s: all 1,792 were complete and right. It passed 54.5 MB, where its quota and burst allow 54.5 |
| whom a relay serves | By reading, both ways check the list of peers, and a seat needs a sealed request. Real peers were not given a forged hop |
| false standbys | None in 4 minutes, for holders whose routers lose 5, 15, 25 and 35% each way. One that is suspended may ask fewer neighbours, which was not checked |
| the upload gauge | A client published 24 to 27 pictures a second, 2.3 on 1 Mbit/s, and 20 again within 13 s of that limit's end. By reading, a limit lapses a minute after its last queue |
| crowds of relatives | 30 new seeds of `test_crowds_of_relatives.py` |

The checks of promises ran before the clock's cure, and those on 3 and 5 peers on f50f11c9. No run on real peers is long enough to age a copy.

## Changed tests and promises

Each change to an existing test from 1015d1dd to 33082612 was read. Those not named only gained cases, or follow a new signature.

| | verdict |
| --- | --- |
| the guarantee that searches are `partial` until a hand-in ends | **Weaker.** The code gives up after 5 minutes or an hour, and the page had not said so. It does now |
| "a holder is trusted not to lie" | Stronger: not to mean harm |
| `AHandoverAcrossRegions` | **Looser**, by 350 ms, as its author says |
| `CongestionMeter.TakesTheLateRepliesOfSlowPeersForNoQueueOfItsOwn` | Replaced for a new rule. Stricter about late replies, but nothing in the new test requires a lasting delay to shut the door |
| `DeepQueues` | Stricter in the rate. **Its workload changed:** balancing ends before the overload, so "no epoch" is no longer shown with moves due |
| `KnownStops.OneOfTwoSlowLonePeersLeaves` | An expected failure that may now pass, so it no longer tells of a cure. It gains a floor of 5 seeds in 8 |
| `LastHolder.WitnessesReplaceIt…` | As strict: a further way to get a copy is forbidden in its set-up |
| the stress rows' count of refusals | It also counts "try again shortly, or elsewhere", which is the door's. That is right, but helps "% of admitted searches complete" in the rows below |
| `ThreeTimesWhatLinesWithShortBuffersCarry`, `TenTimesWhatTheLinesCarry`, `TenTimesWhatTheyBear` | Stricter |
| `WordsKeepTheirSize…` | The same assertion on each word. Its guard against an empty test may now add up two seeds |
| `AfterRecovery` | The same assertions, on a narrower choice of images: a catalogue with one surviving holder is no longer drawn there |
| `RebuiltWords`, `MissedRetirements`, `OneDecision`, `RecordAheadOfItsHandIn`, `AListingWhoseRecordSurvivesOnlyInPartIsLost` | The same assertions, set up for the new rules. That one peer alone restores a retirement is given up by design |
| `own_absences_test.cpp` | As strict, but it sets the clock directly, so it could not see the clock's bug |
| the sync's `World` | Stricter: planning must leave the holdings unchanged |
| four files of mutations | The same rules, on the new lines |
