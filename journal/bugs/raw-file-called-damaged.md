# A camera's raw file was called damaged

**Found by** the tester of the clients, a model.

**How it showed.** Files laid out as Nikon's NEF and Sony's ARW were refused with "the picture is damaged; use another copy". The tester built them; no camera's own file was tried.

**Cause.** The directory of their JPEG preview states no width or height. libtiff refuses it, before the directory of the sensor's data is reached.

**Fix.** Before a TIFF whose directories cannot be read is called damaged or cut off, a bounded walk over them looks for sensor data. Only the message of a refusal changes, so no id does.

**Tests.** `tests/bugs/test_raw_files.py`. Both makes failed before the fix.

**Cost.** None for files that are read.
