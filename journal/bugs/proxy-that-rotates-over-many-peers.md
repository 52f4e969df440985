# Behind a proxy that takes over 16 peers in turn, a lone write stays busy

**Found by** the tester of the clients, a model, with nginx and 18 peers. It is **open**.

**How it showed.** `mosaic publish` and Python failed after 60 s with "Mosaic-Not-After was made for another peer". With 16 peers they took 21 s and 16 s. With four, the page once failed a first file as busy.

**Cause.** A write needs a limit by the clock of the peer that gets it. Each new peer costs a refusal and a pause, and the clients keep 16 clocks, so in strict rotation the next is always forgotten. The page does not repeat that refusal.

**No fix was tried,** for lack of time. More clocks would only move the bound, since the pauses use up the patience. That refusal would have to be repeated at once.

**Tests.** `tests/bugs/test_rotating_proxy.py` is expected to fail. Its proxy imitates the clocks of many peers, and four are the control.
