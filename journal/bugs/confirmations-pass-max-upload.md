# Confirmations of reads pass `--max-upload` (open)

**Found by** reading, and then shown on real peers by the fixer of the door, a model. [The fix for frozen clocks](K6-frozen-clock-serves-removed-image.md) caused it.

**How it showed.** The manual promised 5 to 15 kB a second beyond the limit. On one machine, with one loop of searches at each peer, in one run of 8 s each:

| peers | limit, kB a second | searches a second | the busiest peer sent | of which exempt |
| --- | --- | --- | --- | --- |
| 4 | 100 | 676 | 196 | 195 |
| 8 | 100 | 164 | 216 | 117 |
| 8 | 500 | 374 | 609 | 142 |

That is 0.5 to 3.2 kB for each search over all peers, in these and three more runs. Idle peers sent 1 to 3 kB a second of exempt traffic.

**Cause.** Confirmations have the class of heartbeats and votes, which the limit neither counts nor delays. Unlike those, they grow with the searches.

**Weighed and not tried.**
- Putting them first in the limit's queue. A voter cannot turn away other peers' searches, so confirmations alone could fill its limit. Its writes would then starve, and among three peers so would every publish.
- Counting them without delaying them. That starves writes in the same way, and still passes the limit. With a cap of half the limit it would only lessen the excess.

- Saying `busy` beyond a share. That datagram is about as long as the answer, so only silence saves anything.
- Staying silent in the handler. The request would stay open, and enough of those would crowd out heartbeats. So it is dropped before it is opened.

**A fix that was undone,** 8502ebd. Confirmations are charged to the limit and never queued. A peer's questions and its answers each have a quarter of it, so that neither starves the other, and half is left for the rest.
A holder that has spent its quarter begins its next round later, and more reads share that round. A voter that has spent its quarter does not answer, which is always safe, and holders ask a silent voter last.

One run of 5 s each, with a loop of searches for a small image at each peer, and a loop of publishes. Every search was complete.

| peers | limit, kB a second | the busiest sent, before and after | searches | publishes |
| --- | --- | --- | --- | --- |
| 4 | 50 | 168, 53 | 5,717, 1,121 | 10, 6 |
| 2 alive of 3 | 50 | 84, 35 | 5,898, 2,148 | none |
| 3 | 2,097 | 102, 103 | 4,278, 4,177 | 24, 24 |
| 4 | 2,097 | 209, 190 | 5,692, 5,462 | 24, 24 |

The nearest voter of seven, with a limit of 100 kB, sent 75 kB a second while the others took 300 searches a second. A tester had measured 158 to 198.
Eight peers with 100 kB each, overloaded by 10 to 12 full searches a second, completed 21% of them, and 22% before.

**Why it was undone.** A tester of the fixes, a model, tried limited voters that a majority needs, beside unlimited holders. Those never learn of the ration, so they keep opening a round for each read, and the rounds compete for it.
With one of four peers dead and one at 100 kB a second, a third of 200 searches a second were complete. With none dead and two limited, 22 to 56% of 250 were, and most publishes were `busy`.
Before the fix both loads were served whole, and within the limits. The lead, a model, judged that worse than an excess of traffic.

**Left to try.** An answer also vouches for every round that began before its question was sent. Crediting it to them all would let one answer every few milliseconds serve any load.

**Cost.** None, since nothing is changed. The manual gives the true figure.

**Tests.** `test_searches_keep_to_the_upload_limit` is an expected failure, with a ceiling of 2 kB for each search among four peers.
`test_limited_voters_that_a_majority_needs_spoil_no_search_at_other_peers` has the tester's two cases, and fails with the undone fix.
