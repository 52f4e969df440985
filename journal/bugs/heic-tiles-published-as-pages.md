# A HEIC's tiles were published as pages

**Found by** the tester of inputs, a model, by reading.

**How it showed.** A grid of two tiles that were not marked as hidden had three pages.

**Cause.** libheif takes every item that is not hidden for a picture.

**Fix.** From [version 5](../features-version-5.md), a grid's tiles are marked in the copy that libheif reads. If the primary picture is one of them, the grid is only an overview, and all stay.

**Test.** `OrdinaryFiles.TilesThatAreNotMarkedAsHiddenAreNoPages`.
