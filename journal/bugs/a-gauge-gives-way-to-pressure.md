# A thin line fills again during a bulk publish (open)

**Found by** `test_a_bulk_publish_does_not_make_the_household_wait`, which failed once among the other tests of real peers. The client published for about 15 s, and never logged a limit.

**How it shows.** A client publishes 30 images through a line of 1 Mbit/s with a buffer of 1 s.

| 72 runs, 24 at a time on 32 cores | the household's median wait was over 150 ms | |
| --- | --- | --- |
| beside a lint on every core | 2 | every run logged a limit |
| alone | 0 | in 44, waits rose again to over 400 ms after the first second and a half |

**Cause, by reading.** [The gauge](../upload-gauge.md) drops its limit while the door has any pressure, and leaves the queues to the door. A stall, or this very line's queue, can raise that pressure. We did not trace it.

**Test.** That test now runs among those that need prompt cores, with the same assertions. No test plays the relapse.
