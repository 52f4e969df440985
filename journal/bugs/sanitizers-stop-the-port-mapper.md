# Under the sanitizers no port was mapped, and no peer with a shifted clock started

**Found by** the fixer who ran the long checks, a model, at a4ab321d. All these faults are of sanitized builds alone. They failed `make sanitize`, and hid the code behind them from it.

| how it showed | cause | fix |
| --- | --- | --- |
| Eight of the nine tests in `test_joining_from_home.py` waited in vain for a mapping under the `address` preset, with no report. They passed under `thread`. | The check of virtual calls writes an object to a pipe to see whether it can be read, and the mapper's filter refuses pipes. A confined process cannot open a file for its report either. [The extractor had the same fault](unconfined-decoders.md). | Sanitized builds allow `pipe2`. The release build's code for that file is unchanged, by a comparison of its disassembly. |
| `ConfineToSockets.LeavesNoWayToFilesOrProcesses` died under `address`. | That sanitizer calls `sigaltstack` before any function that does not return. | The test exits by a bare system call. An exception in a sanitized mapper would still end it. |
| A peer with the tests' frozen or advanced clock crashed or hung at its start. | A sanitizer reads the clock while it sets itself up. One preloaded library had not yet found the real function, and the other looked for it just then. | Both ask the kernel until their constructors have run. |
| `Viewer.EveryPageAndFrameCanBeRead` had races inside libheif, while the test saved its own picture. | The thread sanitizer cannot see GLib's locks, and so is told to ignore libraries. But libheif's calls to `std::vector` resolve to the test program's instrumented copy. | Races with a frame of libheif are suppressed. |

**Tests.** Those named, under the presets named. **Cost.** None.
