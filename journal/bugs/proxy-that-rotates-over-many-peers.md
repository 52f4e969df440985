# Behind a proxy that takes over 16 peers in turn, a lone write stays busy

**Found by** the tester of the clients, a model, with nginx and 18 peers.

**How it showed.** `mosaic publish` and Python failed after 60 s with "Mosaic-Not-After was made for another peer". With 16 peers they took 21 s and 16 s. With four, the page once failed a first file as busy.

**Cause.** A write needs a limit by the clock of the peer that gets it. Each new peer costs a refusal and a pause, and the clients keep 16 clocks, so in strict rotation the next is always forgotten. The page does not repeat that refusal.

**Fix.** The clients keep 256 clocks, whose limits still fit the 8 KiB that nginx allows a header. A `busy` from a run that the request did not name is repeated at once, since that peer did nothing.
More clocks alone would only have moved the bound, since the pauses use up the patience. Python and the page send whole pictures, so they first learn the clocks by empty requests, until one comes twice.

**What remains.** A proxy that takes over 256 peers in strict turn stays `busy`.

**Tests.** `tests/system/test_proxies.py`, whose proxy imitates the clocks of up to 256 peers, and one in `tests/web/test_failed_writes.py`.

**Expected to fail.** `test_a_patient_write_is_saved_among_more_peers_than_clocks`.
