# A retry that a full disk refused kept a publish from being finished

**Found by** the simulator, at seed 751953, and on real peers by the tester of the record, a model. The image was live, but had no postings and no catalogue entry.

**Cause.** A full store kept the retry's small summary and refused its body. The finisher wanted both at one version.

**Fix.** It finishes from the body that it has, with that body's version and keypoints, so its postings are those that the body's own coordinator would have written. Using the summary's
version would let two different postings share one. A body below the fence is not used. Records that are torn already are finished at the next sweep.

**Cost.** None known. No format or protocol changes.

**Test.** `Tidying.FinishesAPublishOfWhoseRetryAFullDiskKeptOnlyTheSummary`, which failed before.
