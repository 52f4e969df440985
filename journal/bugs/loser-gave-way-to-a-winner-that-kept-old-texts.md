# A replacement gave way although its turn would have changed a title

**Found by** a tester of the record, a model. A replacement of A by B raced with a publish of B under a new title, and a replacement by A. Only A remained, with its old title, which no order gives.

**Cause.** A loser compared only what it brought. Its turn would also have ended the listing from which the winner kept its title.

**Fix.** It takes a turn if a winner of another image has a text that was neither given nor inherited, or a thumbnail that it did not bring.

**Cost.** One more turn in such a race.

**Test.** `OverlappingWrites.NoReplacementGivesWayToOneThatKeepsATextWhichItWouldHaveEnded`.

B may now remain with the old title, as when the loser comes last. A loser with `unless_removed` that needs a turn is `busy`. Random bursts without faults had 13 `busy` losers in 2,447 bursts, against 6 in 2,913 in an earlier run under another load.
