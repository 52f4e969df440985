# A pyramid TIFF was read without its orientation

**Found by** the tester of inputs, a model, who also named ImageMagick's pyramid as a lead. A later tester of what users do, also a model, showed that one.

**How it showed.** A pyramid that exiftool had turned upright was published on its side. ImageMagick's `ptif:` output was published as six pages.

**Cause.** A reduced level is read in place of the page, and its own tags were used. ImageMagick marks its levels as pages.

**Fix.** Orientation and profile come from the page. A run of pages that each have exactly half the sides of the one before, down to a side of
64 pixels or less, is one page. Halving alone would not do, since a document may have a second page of half the size. Those levels
are dropped and not read, so the picture keeps its id.

**Format.** Such files get new ids, so the features version is 3. The extractor still reads a file as version 1 or 2 did, for the commands to find former ids.

**Cost.** The new ids, so folders with such files must be published once more. Pages of a real document that halve in that way count as one. Speed was not measured.

**Tests.** `Viewer.APyramidHasTheOrientationAndProfileOfItsPage` and `APyramidWhoseLevelsAreMarkedAsPagesIsOnePage`, which failed when read as version 2.
`OrdinaryFilesKeepTheIdsOfEarlierVersions` guards the other ids.
