# Ranges do not find the machines that they need beyond their 48 nearest peers

**Found by** the testers of large networks and of replication, both models, on real peers.

| network | event | result |
| --- | --- | --- |
| 4 servers and 60 laptops | the laptops go off | half of the images are `busy` |
| 60 peers on one machine, 6 servers and 60 laptops | the large machine is lost | no search is complete, in 5 of 6 runs |
| 90 peers on one machine, and 24 full ones | a machine with room joins | every publish is still `busy` two minutes later |

**Cause.** `Loads::peers_near` stops at the 48 nearest peers once they are on seven machines. It counts laptops and full peers, and the directory does not say which peers stay up.

**Fix.** A range [walks on along the ring](../right-machines.md) for the peers that its 48 lack.

**Tests.** These failed before: `RightMachines.NightFallsOnFourServersAndSixtyLaptops`, `TheLargeMachineIsLostBesideFourServersAndFiftyLaptops` and `AMachineWithRoomJoinsALargeOneAndManyFullPeers`.
