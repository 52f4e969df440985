# A vocabulary whose plans form a loop ended the network for good

**Found by** the tester of inputs, a model, with a file of 76 bytes that follows the documented format.

**How it showed.** `mosaic words --import` took a file in which the first word merges into word 5, and word 5 into the first. From then on every
search and publish was `busy`, also after a restart. With a stripe in the loop, any search overflowed the stack of the peer that got it.

**Cause.** A peer's own plans derive their successors by hash, so the code took the vocabulary for a graph without loops. A merge names its
successor freely, and an import proposed whatever parsed. Plans are final, so nothing could take one back.

**Fix.** There are two halves.

- An import is refused if its plans and the known ones together hold a loop (`form_a_loop`).
- A loop that is there already, or that two imports at once make, no longer stops anything. Every walk through the vocabulary watches for a
  loop (`LoopWatch`). A posting whose way goes round is filed under one fixed word, the refuge, and a lookup that meets a loop asks that too.
  A lookup follows the same splits and merges as the posting, and all stripes, so it meets every loop that the posting met.
  A handover that was stuck in the loop now ends, with its postings in the refuge.

**What was considered and dropped.**

- *Accept a merge only if its successor is derived by hash,* as the tester proposed. A pool's own successor may merge into that pool, so it
  does not end loops. It also refuses honest exports: these hold any subset of the retirements, and one word of a border merge may have retired
  in another way, so the partner of a union cannot always be named.
- *Cut the loop once, when its last plan is learned.* The cut must not depend on the order of learning, so it would have to take every merge on
  the loop. If A merges into B, B splits, and only one part leads back to A, that hides the postings that lie safely under B's other parts.
- *Keep the old bound of 100,000 steps, and go to the refuge after it.* With a split in the loop, that is some seconds for each search.

**What remains.** If the way from the refuge goes round too, requests for those codes are `busy` or `partial`. That takes two imports at once,
made for the purpose. While a frozen word of a loop is still being copied, lookups through it fail, and say so.

**Cost.** A comparison for each step of a walk. The guesses of a search stop branching after 1,024 splits on one path. The refuge is a new
well-known word, and no stored format changes.

**Tests.** `LoopTest` in `tests/index/handover_test.cpp`, for each rule, which did not end within 15 s without the fix.
`ALoopIsFoundAlsoIfHalfOfItIsKnownAlready`, and on real peers `test_a_vocabulary_with_a_loop_does_not_end_the_network`.
