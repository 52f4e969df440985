# A small network refused publishes for up to 11 s after a flood

**Found by** `TwelvePeers.ThreeTimesCapacity`. It took 6.0 s for the 5 allowed once [some unrelated fixes](../left-out-after-0.5.0.md) had drawn its run anew.
With [confirmed searches](../confirming-again.md), seeds 1 to 8 took 5.0 to 10.9 s.

**Cause.** The timeline showed queues of a quarter of the bearable one, beside a pressure on publishes that fell from 4 by only 0.4 a second.
It falls slowly because hubs put a publish's work off, so that a lull proves little. Small networks have no hubs.

**Fix.** Among up to 128 peers it falls 3.5 times as fast. The same seeds then took 1.7 to 3.3 s, and 1.0 to 1.7 s with [the door's later rules](confirmed-searches-swamp-full-lines.md). The row is unchanged.

**Test.** `PressureTest.AmongFewPeersSoDoPublishesWithinFiveSecondsOfTheUsualLoad`.
