# The health did not name a peer that died during `leave`

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** One of four peers was killed before its `leave` had ended. For about 45 s the others said `healthy`, though one more crash made every read `busy`. The health then named only the second peer, and pointed to `recover`. It showed in 3 of 3 runs.

**Cause.** `leave` announces itself as it begins, and `is_lost` takes "is leaving" for "has left". The dead leaver stays a witness of each range until it loses its vote.

**Fix.** A holder names a leaver as gone while it is a witness of one of its ranges and is silent. A finished leaver is no witness, and a live one is not silent. Changing `is_lost` would not have been enough, since the health names only those lost peers whose copies are lacking.

**Not covered.** Clients hold no ranges, so they still say `healthy`. From 1,000 peers on, the health names only lost holders.

**Test.** `test_a_peer_that_dies_as_it_leaves_is_named_while_it_has_a_vote`.

**Cost.** None. Nothing more is sent.
