# From 75% full the health said "publishes fail", while all succeeded

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Three peers were at 76% of `--max-disk`. `status` exited with 3, while 60 of 60 publishes were saved at their first try.

**Cause.** The health took "reports no room" for "refuses writes", which begins only at 87.5%.

**Fix.** A bit in the tail of a peer's fact says that it is full but still takes writes. A range that depends on such holders makes the health `degraded`, with "publishes will soon fail". A peer clears the bit at 87.5%, and for 30 s after its store has refused or failed a write. Peers of 0.5.0 pass the bit on and never set it, so they count as before. Only the health reads it.

**Test.** `test_the_health_is_unavailable_only_once_full_peers_refuse_publishes`.

**Cost.** One more fact as a peer passes 87.5%. None while it has room.
