# One machine's thin line makes healthy peers refuse requests

**Fixed** by [the new door](../door-by-age.md), in which the neighbours on one machine have one voice.

**Found by** the simulator, in seed 4001981 at 32ec7dba. A fixer, a model, traced it.

**How it shows.** Two of six peers shared a line of 16 kB a second, and were suspended within 4 s. Publishes then took some 30 ms. But 24 s later a healthy peer refused a search as overloaded, and with it all publishes for a second. Nothing was lost or wrong.

**Cause.** Each peer reports the queue on its middling path. A healthy witness had lately called only the two slow peers, or those and one other, so it reported their 1.4 s as its own.
`CongestionMeter::reached_by` lets no machine decide alone, but only if the *samples* come from three machines. With the two slow peers' own reports, that made three of the five that a healthy holder hears, on two machines, which passes for an overload.

**Tried.** Counting the machines among all the members of a peer's ranges, and not among the samples. The seed then passes, but it differs from 22 s before the failure, so that proves little.
It was left out of 0.6.0, since that meter decides all shedding, and a peer that samples only one machine would no longer see its own line fill.

**Test.** `CongestionMeter.ReportsNoQueueOfOneMachineAsItsOwn`.
