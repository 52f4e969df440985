# A pause or a killed extractor was blamed on a sound picture

**Found by** the tester of inputs, a model.

**How it showed.** A peer that was paused for 65 s answered 413, and one whose extractor got SIGTERM answered 400. Clients repeat only `busy`.

**Cause.** The limit of 60 s was in wall time, and any death of the process counted as the picture's fault.

**Fix.** The limit is CPU time, kept by the kernel (`ITIMER_PROF`). A picture is blamed only for that signal, for a crash, or for an exit
that it can cause. Any other signal is `busy`, and so is a wait of 90 s. Judging at the end of a wall-time limit by the share of CPU that
was used, as the tester proposed, would make the answer depend on the machine's load.

**Cost.** A stuck reading holds its place for 90 s, not 60. A decoder with several threads uses up its 60 s sooner.

**Tests.** `Extractor.DoesNotBlameThePictureForAPause` and `DoesNotBlameThePictureForASignalFromOutside`, which failed with the old
verdicts. `StopsAProcessAtTheTimeLimit` used to expect `too_large` of a process that slept, which was this bug. It now uses a picture that
needs more CPU than its limit.
