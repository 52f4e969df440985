# An expulsion without `--now` cut off a hand-in

**Found by** the tester of the members, a model. Of 400 images that the peer was handing in, 355 were lost.

**Cause.** A cut weighed only a holder's seats.

**Fix.** A holder is spared while it owes records. A client cannot be spared, so expelling one that may publish is `busy` while anyone owes some.

**Cost.** A holder that claims to owe records stays until `--now` is given.

**Tests.** `AHolderIsSparedWhileItHandsInRecords`.
