# After a `recover` of hundreds of ranges, the refill does not end

**Open.**

**Found by** the tester of large networks, a model, on real peers.

**How it showed.** A network with 512 ranges and 50 images had shrunk to five peers, of which four were recovered. Six minutes later no range was whole, and every search was `partial` or `busy`.

**Cause.** Each rebuilt range asks every range, for each of four steps. That makes 262,144 jobs for a step, where a peer has room for 4,096. Each question that finds the table full also scans it, but limiting that scan did not help: no range was whole after 150 s.

**Not yet tried.** Ask each range once for all the ranges that were rebuilt.

**Test.** None.
