# Nobody knew of a guest's hand-in

**Found by** the tester of the operator's tools, a model. A former holder rejoined with the role `publish`. Searches were complete without its images.

**Cause.** Holders refused guests the notice of a hand-in, and the request to finish a record again.

**Fix.** Guests who may publish may send both.

**Cost.** A modified one can keep searches `partial` until it is expelled with `--now`. A guest who may only search still hands nothing in, and its log now says so.

**Test.** `Guests.HoldersRefuseWhatARoleDoesNotAllow`. `RejoiningAsAGuest` has a test for each role, and expects the failure of `search`.
