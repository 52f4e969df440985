# A PSD's transparency is ignored

**Found by** the tester of inputs, a model, with ImageMagick's files.

**How it showed.** A cut-out's thumbnail showed all that had been erased around it. Black ink on a clear ground was called blank.

**Cause.** Only the colour channels were read. Photoshop lays the merged picture on white, but other programs do not.

**Fix, in part.** The thumbnail obeys the transparency, or an indexed file's clear colour, unless the picture lies on white already. A file that is blank without it is refused with that cause.

At first only the ordinary count of layers was read. The tester of the searches, a model, showed that a 16-bit file, whose layers are in the block `Lr16`, still gave away what was erased. Those blocks and `Mt16` are now read too. No file of a real editor was tried.

**Open.** Features still come from the colours alone. So erased parts can be searched for, and such ink cannot be published. Mending that changes ids, and waits for the next version of the features.
That version need only move `Picture::ignored_alpha` into the pixels. An earlier thumbnail stays until its file is published anew.

**Cost.** One more channel is read and resized.

**Tests.** `OrdinaryFiles.APhotoshopThumbnailLacksWhatWasErased` and `InkOnAClearPhotoshopGroundIsRefusedForItsTransparency` failed without the fix. `test_ink_on_a_clear_photoshop_ground_can_be_published` is expected to fail.
