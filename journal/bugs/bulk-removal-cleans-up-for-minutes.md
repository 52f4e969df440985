# The clean-up after a bulk removal took minutes

**Found by** the tester of listings, a model: 90 to 100 s for 6,000 images on four idle peers.

**Cause.** A first holder worked on eight records at a time, and each waits for six syncs in a row.

**Fix.** The number doubles every 2 s, up to 64, while the queue is behind and no visit has lasted a second. Otherwise it halves, down to eight. A fixed 64 would fill a thin line until
the visits counted as stuck, and the holder would then refuse publishes.

**Cost.** Up to 6 MB more of postings in memory at a first holder, and more background writes at once.

**Test.** `Tidying.KeepsUpWithABulkRemoval`, which failed before. In one run of the tester's script, the 6,000 images were gone within 20 s.
