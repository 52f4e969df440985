# A few dozen near twins hid the original

**Found by** the tester of listings, a model, with no fault.

**How it showed.** Sixty images each differed from an original in one descriptor. In 149 of 200 searches for the original with another one changed, it was missing from a complete answer.

**Cause.** The [search for twins](../twins.md) listed it, but read only the first `k` + 10 of its list, or those that tied for first. The order put low ordinals first, which
assumes that every rival has further descriptors. One that lacks a descriptor has lower ordinals than the original.

**Fix.** It reads all that it lists, and the order is gone. The list was bounded already, and an answer that the bound cuts short is `partial`.
We did not stop at the first record that proves to be a twin: several may be, and the rest are usually the next best results.

**Cost.** Up to about a thousand records are read where that many images have the query's descriptors at the same places. Edited pictures never begin this search.

**Tests.** `NearTwinsDoNotHideTheOriginal`. Its first form, with one original of 100 descriptors, passed without the fix. With four of 300 it fails.
