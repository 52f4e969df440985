# A PSD's transparency is ignored

**Found by** the tester of inputs, a model, with ImageMagick's files.

**How it showed.** A cut-out's thumbnail showed all that had been erased around it. Black ink on a clear ground was called blank.

**Cause.** Only the colour channels were read. Photoshop lays the merged picture on white, but other programs do not.

**Fix.** The thumbnail and, since [version 5](../features-version-5.md), the features obey the transparency, or an indexed file's clear colour, unless the picture lies on white already.

At first only the ordinary count of layers was read. The tester of the searches, a model, showed that a 16-bit file, whose layers are in the block `Lr16`, still gave away what was erased. Those blocks and `Mt16` are now read too. No file of a real editor was tried.

**Cost.** One more channel is read and resized.

**Tests.** `OrdinaryFiles.APhotoshopThumbnailLacksWhatWasErased` and `InkOnAClearPhotoshopGroundIsRead`. `test_ink_on_a_clear_photoshop_ground_can_be_published` was an expected failure.
