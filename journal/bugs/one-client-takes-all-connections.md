# One client without a token could take all connections, or both extractors

**Found by** the authors of those limits, models, by reading. 4,096 idle connections made a peer `busy` for ten minutes, and 64 more kept even that answer from others.
Two slow pictures held both extractors for a minute. Slow uploads or readers took the memory for bodies and answers.

**Cause.** Every limit went to whoever came first.

| option | verdict |
| --- | --- |
| a fixed share for each address | Behind a proxy or on loopback all have one address, and a lone client could not use the whole peer |
| shorter timeouts | The client connects again |
| a third extractor for the second client | Up to 1.5 GiB more |
| at the limit, take room from the client that has far more | Chosen. Below the limits nothing changes |

**Fix.** A client is an address, or the one that a nearby proxy forwards. All who show the token are one more, which never loses room. Only a connection whose client the peer is waiting for can be closed.
A new connection has not yet said whose it is, so it also takes the place of one from its own address that has been awaited for a second. A file that many are reading counts once.
A picture whose client has no extractor goes first. After 2 s it takes one from a client that has both, whose picture is answered `busy`.

**Cost.** A few updates of two small maps in every HTTP request. At the limit, an idle connection is closed without a word. Clients without the token at one address still share their memory and extractors.

**Tests.** `Server.IdleConnectionsGiveWayButNotThoseWithTheToken`, the two after it, and `ExtractionQueue.AClientWithBothExtractorsLosesOneToAnother`.
