# A camera's raw file was called damaged

**Found by** the tester of the clients, a model.

**How it showed.** Files laid out as Nikon's NEF and Sony's ARW were refused with "the picture is damaged; use another copy". The tester built them; no camera's own file was tried.

**Cause.** The directory of their JPEG preview states no width or height. libtiff refuses it, before the directory of the sensor's data is reached.

**Fix.** Before a TIFF whose directories cannot be read is called damaged or cut off, a bounded walk over them looks for sensor data. Only the message of a refusal changes, so no id does.

**Tests.** `tests/system/test_tiff_and_raw_files.py`. Both makes failed before the fix.

**Cost.** None for files that are read.

## Phase One's IIQ

**Found by** a tester of the clients, a model, in an earlier attempt whose code was lost. No directory of an IIQ describes the sensor's data, so the file was published by its small preview, or called damaged.
It is now known by the maker's header, which follows the TIFF's. The readings of earlier versions still take the preview, so `remove` finds what they published.
`test_a_phase_one_file_is_not_taken_for_its_preview` failed without the fix. Its file is built by the test; no camera's own was tried.
