# A removal by name ends a name's images one after another

**Open.**

**Found by** the [simulated bursts](../bursts.md), and once in 2,060 bursts on real peers.

**How it shows.** A name has two images. During its removal, a publish of the first with `unless_removed` answers 404, and a later one of the second answers 200. The removal then ends that too. No order of the three requests explains both answers. Nothing stays listed.

**Cause.** Each image has its own first holder, and the tombstones reach them at different times.

**No fix was tried.** Every conditional publish would have to ask the name's catalogue whether a removal is under way.

**A wrong guess.** A publish of an image that was never listed gets no false 404 beside such a removal. At 20 offsets it was `busy` three times, and otherwise succeeded.

**Test.** `Preconditions.TwoImagesOfANameEndAtOneMoment` expects the failure.
