# A picture with 200 copies was always partial on far links

**Found by** the tester of the searches, a model, on four idle peers with round trips of 80 ms. No release had it.

**How it showed.** Every search for such a picture ran into its 2 s, since we began to [read every copy](../reading-the-crowd.md).

**Cause.** A read session sends a holder all its questions in one message, and asks again for what did not fit the reply of 256 KiB. That is 13 records for every two round trips.
Our first guess was the number of rounds. Fewer of those only brought 2.5 s down to 2.3, of which one round of 229 records took 1.75.

**Fix.** The crowd's records go into sessions of 12, which run side by side, 400 records a round. All its lookups widen in the same round, and nothing is read between widenings.

| copies | round trip, ms | seconds, on a busy machine |
| --- | --- | --- |
| 250 | 80 | 0.7 to 0.8 |
| 800 | 80 | 1.2 to 1.3 |
| 1,400 | 80 | 1.6 to 1.8 |
| 250 | 200 | 1.7 to 1.8 |

**Not taken.** Reading only the likeliest hundred would bound the time, but a complete answer could then lack the best copy again.

**Cost.** Up to 7.6 MB of records are under way at once for each view. Where round trips or bandwidth are worse than these, the answer is still `partial` until the deadline is raised. Version 0.5.0 called it complete, without the best copies.

**Test.** `CompleteAnswers.HundredsOfCopiesAreReadInTimeFromAfar`.
