# A folder with other stewards could not rejoin a closed network

**Found by** the tester of the orders, a model. `--rejoin` said that the running sponsor did not answer.

**Cause.** Using an invite merged the sponsor's orders into the folder's, and expected the same stewards to result.

**Fix.** A folder of another lineage takes only its card then, and the orders once it changes sides.

**Limit.** A folder that last ran under version 0.5.0 names no lineage in `orders`. It needs one start without the new invite first.

**Test.** `PartedStewards.APeerRejoinsAClosedNetworkByANewInvite`.
