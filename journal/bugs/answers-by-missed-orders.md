# A peer that had missed a block showed and accepted the image

**Found by** the tester of the members, a model, after a sleep, and by another tester, a model, after damage to the file `orders`. A woken client also missed an image that had been unblocked, in a complete answer.

**Cause.** Only reads waited for orders, only as they began, and only until a run's first comparison. A peer that nobody answered for 2 s counted as informed.

**Fix.** Publishes and edits wait too. The first answer after 8 s of silence calls for a new comparison. A request waits for that as it ends, and is `busy` if it brought orders.

**Cost.** One comparison after each such silence, and a coroutine for each request. A publish that is answered `busy` in this way may be stored, and is hidden.

**Tests.** `test_a_peer_that_missed_a_block_neither_shows_nor_takes_the_image`.
