# Publishes are still refused after paths have grown

**Found by** the tester of the fixes to records and overload, a model. These are two gaps in [the fix for a longer path](longer-path-closes-the-door-for-minutes.md), 2e3bad9, which did not cause them:
the build before it failed both, in one run each. The last release was not run.

**How it shows.** Each of four peers gets two small publishes a second, and nothing is lost. From about 10 s after paths have grown, publishes are `busy`, with "the network is overloaded".

| what grows, each way | the tester saw |
| --- | --- |
| one peer's paths, by 120 or 135 ms | It refused half of its publishes for all of the 80 s watched, in 6 runs of 6. At 180 ms it refused five and recovered, in one run. |
| all paths, by 110 or 120 ms | Refusals in 7 runs of 7, often 95% at two peers and 30 to 50% at the others. In five they had not ended after 120 s. At 90 ms there were none, in one run. |

Paths that are as long from the start cost nothing. The fix's own test has 110 ms, and only the distant peer publishes there. Which of the two differences matters is not known.

**Likely cause**, by reading. `Caller::note_progress` pays back at most one resend for each step of progress, and none once `is_kept_waiting`. So the retry account can still run short, and then the usual round trip stops adjusting.
A peer that has run short also reports its longer path as a queue. Two such peers of four are a majority of the others' reports, which makes `CongestionMeter::may_be_a_longer_path` false and ends the paying back there too.

**Fix.** The retry account no longer feeds the congestion. A queue that overflows is told by the share of calls that really lose a datagram, which a longer path does not raise. See [the pressure](../pressure.md).

**Test.** `test_peers_that_all_publish_refuse_nothing_after_paths_have_grown`, which now allows no refusal. In one run of 40 s before the fix, the distant peer refused 32 of 80 publishes, and with all paths longer the four refused 183 of 320. The controls refused none.
