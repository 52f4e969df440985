# Ranges do not find the machines that they need beyond their 48 nearest peers (open)

**Found by** the testers of large networks and of replication, both models, on real peers.

| network | event | result |
| --- | --- | --- |
| 4 servers and 60 laptops | the laptops go off | half of the images are `busy` |
| 60 peers on one machine, 6 servers and 60 laptops | the large machine is lost | no search is complete, in 5 of 6 runs |
| 90 peers on one machine, and 24 full ones | a machine with room joins | every publish is still `busy` two minutes later |

**Cause.** `Loads::peers_near` stops at the 48 nearest peers once they are on seven machines. It counts laptops and full peers, and the directory does not say which peers stay up.

**Begun, and not kept.** A range that is exposed asked the next 48 peers after each vain search. It was never run against the whole suite.

**Tests.** These are expected to fail: `KnownStops.NightFallsOnFourServersAndSixtyLaptops`, `TheLargeMachineIsLostBesideFourServersAndFiftyLaptops` and `AMachineWithRoomJoinsALargeOneAndManyFullPeers`.
The network served in each once we left the trigger out: with 12 laptops, with none, and with 20 peers on the large machine.
