# A revoked closing left two traffic keys for good

**Found by** the tester of the members, a model. The stewards were changed at a cut-off peer while the others closed the network. That peer, a client and every newcomer then stayed `busy`.

**Cause.** A peer fetched a key only if its ledger was closed.

**Fix.** It fetches any key that differs. A change of stewards is `busy` unless every range answers and two other holders have the same orders.

**Cost.** The stewards cannot be changed while a range is stuck.

**Tests.** `AllEndWithOneKeyAfterAClosingIsRevoked`.
