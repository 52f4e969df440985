# An expulsion without `--now` cut off a hand-in

**Found by** the tester of the members, a model. Of 400 images that the peer was handing in, 355 were lost.

**Cause.** A cut weighed only a holder's seats.

**Fix.** A holder is spared while it owes records. A client cannot be spared, so expelling one that may publish is `busy` while anyone owes some.

**Cost.** A holder that claims to owe records stays until `--now` is given.

**Tests.** `AHolderIsSparedWhileItHandsInRecords`.

**What is left.** A first form of `expel_beside_a_hand_in` gave the order in the moment between setting the copy aside and joining. Nobody knew yet that the peer owed records, so it was cut, and exited with them.
It now goes on for the seconds in which its key still works, which no test shows. One that is off, or has more, keeps its files. The check now waits until the network lists the peer.

**Expected to fail.** `Expulsions.AHolderIsSparedThoughNobodyHasHeardOfItsHandIn` shows the cut, with a holder that only declares records.
