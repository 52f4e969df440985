# A few searches are partial just after a mark

**Open.** Found when [the new level](../one-new-level.md) shifted the timing of every simulated run.

**How it shows.** In `VotersOfKeyZero.RestartTogetherAndTheirMarkCostsNoRequest`, four of seven voters restart together among 150 peers in three regions. Every search from the mark on should be complete.
With seed 1, two searches that began within 200 ms of the mark lacked one and two lookups, so 97.6% were complete. Seeds 2 to 6 passed. No answer was wrong.

**Likely cause,** from the log. The restarted peers' ranges are without a quorum for 3.5 s, and return at the moment of the mark. Some then have one serving holder, and go through two more epochs in 1.35 s.
A search's lookups have 1.4 s. We have not separated what the mark adds to that time.
