# From 96 peers on, all said `healthy` while a holder had yet to get its data

**Found by** the tester of large networks, a model, on 120 real peers. A holder on an old folder filled for over 40 s, and every peer counted four copies. An operator who waits for `healthy` between restarts would have gone on.

**Cause.** A large network's routes keep a holder that is expected back, to save gossip. The health counted each named holder that was alive.

**Fix.** A peer that has for 3 s been filling a range whose route names it says so, by a bit in its fact's tail. It then counts as no copy of any range.

| option | why it lost |
| --- | --- |
| Take it out of the routes | Two pieces of news for each of its ranges, in place of two in all. |
| Let it call itself slow | The health would advise `leave`. |

**Cost.** Two more facts for each long fill. The count is too low for the ranges that it has already filled, and too high for the first 3 s. Expulsions and the upgrade's gate do not read the bit.

**Test.** `Teams.AHolderThatRefillsCountsAsNoCopy`, which failed without the declaration.
