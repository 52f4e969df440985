# One broken path cost a live peer its vote

**Found by** the tester of replication, a model. Two of five peers could not reach each other for 40 s. Two crashes then stopped some ranges for good.

**Cause.** Only the first holder calls a range's witnesses, and its word alone unseated one. Nobody could take the seat, so four voters were left, and two crashes were one too many.

**Fix.** While a witness or suspended member does not answer, the first holder has up to three other holders try it, every 2 s. Its silence counts from the last time that one of them reached it.

**Rejected.** Passing the survey on through another holder. Every epoch that unseats a dead peer would have waited for that.

**Cost.** A new request, method 17. A dead witness costs each first holder up to six more calls every 2 s until it is replaced. A peer that had lost its seat already is still not recruited across a broken path.

**Tests.** `Voters.ABrokenPathCostsNoVote`.
It failed without the fix, once it asked every peer: the one that lost its seat no longer lists that range.
