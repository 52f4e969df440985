# A document whose download broke off failed in every later sync

**Found by** the tester of the clients, a model, with a server that sent an `ETag` and no length.

**Cause.** A download is cached once its first page has been read, and the cut was in the last.

**Fix.** None of its own. [The reader now refuses any page of such a file](cut-off-document-is-accepted-over-http.md), so it is not cached. The tester's script passed after that change.

**Test.** That of the reader. None covers the cache.
