# Among many laptops, ranges get no floor

**Found by** the tester of large networks, a model, on real peers.

**How it showed.** A machine with 60 peers, two lone servers and 50 laptops were healthy. The large machine was cut off, and acknowledged about a third of 30 removals alone. After its loss, searches returned those images.

**Cause.** A range counted only the machines of its own members. Those come from the nearest peers, which often lacked one of the servers.

**Fix.** A peer's fact says whether it is part-time. A first holder whose directory has a machine that its range's list lacks calls one peer on each of up to seven machines that stay up, and lists those that answer together.
A listed peer takes itself off by its fact, so it needs no seat for that either. See [the options](../floor.md#counting-the-whole-network).

**Cost.** One byte in a part-time peer's fact. A range may take one more epoch when a machine joins a list of under seven, or a listed peer turns part-time. Searches and publishes do no more work.
Laptops on 0.5.0 seem to stay up until they are asked, so a first holder may make up to seven calls every 3 s until they are upgraded.

**Test.** `SettingTheFloor.EveryRangeFollowsAThirdMachineThatIsFarAwayAmongLaptops`, which failed without the fix.
