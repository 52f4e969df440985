# Six small requests from a client that had gone made every picture wait for 3 minutes

**Found by** the tester of inputs, a model.

**How it showed.** After six searches by a blank GIF of 3,000 frames, an ordinary search got no answer for 179 s, not even `busy`.

**Cause.** A picture had no deadline in the queue, and each of these files took its full 60 s, since every blank frame was tried.

**Fix.** A picture that has found no free extractor in 10 s is answered `busy` and dropped. A thread of its own does that, since a check
by the next free extractor would come up to 90 s late. An animation is refused after 32 blank frames in a row.

**Cost.** A burst of slow pictures gets `busy` where it used to wait. Two slow pictures can still hold both extractors for a minute.

**Tests.** `ExtractionQueue.IsBusyForAPictureThatHasWaitedTooLong`, which failed without that thread. `Viewer.OnlySoManyBlankFramesAreTried` failed without the bound.
