# `leave` crawls if the only other lone peer is slow too

**Open.** Version 0.5.0 took 49 s in one run.

**Found by** the tester of the operator's tools, a model, on real peers.

**How it shows.** A server runs three peers, and two lone ones stutter. One is suspended, and the other serves since it is the last outside the server. The health advises `leave` for both.
The serving one's had not ended after 70 to 160 s, in 4 of 4 runs, and said nothing. With the other mended first it takes 4 s. Writes go on, and nothing is lost. In the simulator it takes about 80 s.

**Cause,** by reading. The leaver may not resign until the suspended peer serves. That is taken back only by a survey that it answers, and surveys do not wait for a suspended member that is late.

**Not tried.** Wait for it when a leaver is the last holder elsewhere. It was found in the last hour before 0.6.0.

**Test.** `KnownStops.OneOfTwoSlowLonePeersLeaves` is skipped when it shows, which it now does for 2 of 60 seeds.
