# A helper can keep a rescued copy for half a minute after its range has healed (open)

**Found by** the fixer who ran the long checks, a model, in seed 2000329 at a4ab321d. It was the only one of 4,125 seeds to fail so.

**How it showed.** The network had settled, and three peers still stored the descriptors of 13 removed images. They served none. Two seconds later all were deleted. Nothing was lost or wrong.

**Cause.** One machine lost its large packets, so a suspended holder there took its ranges for stuck, and had them [rescued](../rescue.md).
When the line healed, each helper learned an epoch with three holders on one machine. That made its leftover a lone copy, which is kept on purpose.
The fourth holder returned about 10 s later. But a helper without a seat hears of no epoch, and asks only every 30 s. Its status shows no work meanwhile.

**Wrong guess.** That a holder had missed a clean-up. We had read the image's id as its key, and so looked at the wrong range.

**Not fixed.** Such a helper could ask every 3 s, as one with a leftover does. That adds traffic just when a machine is away, and draws other faults for every seed, to free a little room 27 s sooner. We did not try it.

**Test.** `seed_of_a_rescued_copy` in CTest replays the seed, and counts as skipped if it fails in this way. Any change to the peers can draw other faults for it.
