# Publishing a shared folder published its deleted pictures

**Found by** a tester, a model.

**How it showed.** Files in `#recycle`, `@Recycle`, `$RECYCLE.BIN` and `@eaDir` went to the network.

**Cause.** Only a leading dot counted as hidden.

**Fix.** Those folders, and the like for snapshots and archives, are passed over in any case of letters, unless one is given.

**Cost.** `mosaic remove FOLDER` passes over them too, so what was published from one is removed by giving that very folder.

**Test.** `tests/end_to_end/test_syncs.py`: `test_recycle_bins_are_left_out_unless_they_are_given`. It failed before the fix.
