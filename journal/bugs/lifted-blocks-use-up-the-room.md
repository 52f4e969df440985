# Lifted blocks used up the room for blocks

**Found by** the tester of the members, a model. After 24,375 had been lifted, nothing was blocked and nothing could be.

**Cause.** The ledger added up each order's estimate, and a lifting only added its own.

**Fix.** It counts the orders, and the blocks that are in force.

**Cost.** None. The orders themselves stay, so by arithmetic the room still ends after about 130,000 images have been blocked and lifted in large orders, or 8,000 singly. Dropping orders needs a new level.

**Tests.** `LiftedBlocksGiveTheirRoomBack`.
