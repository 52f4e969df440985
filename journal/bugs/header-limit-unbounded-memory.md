# The limit on headers did not hold

**Found by** the tester of inputs, a model. 60 MiB of headers, in writes that each ended just after a line, were accepted with no token, and took 1.2 GiB.

**Cause.** Beast's limit bounds only the bytes that it has yet to parse.

**Fix.** The server feeds the parser itself and counts all the bytes. It also allows only 256 lines, since 32 KiB of tiny ones take twenty times that, on each of 4,096 connections.
Counting around Beast's `async_read_some`, as the report suggested, would not do: that goes on reading until the head ends.

**The same kind.** An upload could hold its share of the budget for bodies with a byte every few seconds. It must now keep the pace that would take 30 minutes, which is 1.2 Mbit/s for the largest.

**Cost.** A request with over 256 lines of headers is newly refused, as is an upload that falls behind that pace. Speed was not measured.

**Tests.** `Server.HeadersAreBoundedHoweverTheyArrive` and `ImpatientServer.AnUploadThatTricklesLosesItsRoom`, which failed before.
