# The founder counted a peer that had stopped long ago

**Found by** the tester of the operator's tools, a model. The network began with two running peers of three, and one restart stranded it.

**Cause.** The founder took the directory's word. A peer that hears nobody reports nobody gone, so a lone founder lists its only partner for ever.

**Fix.** It calls the roster first, and founds only with those that answer. If they are too few after three calls, it reports the others gone and goes on waiting.

**Cost.** One more call to each founding peer, and 3 s if one of them is silent.

**Test.** `Founding.WaitsForPeersThatAnswer`.
I saw that fail with the fix taken out.
