# Files that gave too many images, or none without a word

Both were found with files that a model made after public bug reports against similar programs.

## A pyramid whose levels are not marked

A tiled TIFF of 3,072 × 2,048 with four halved levels and no `NewSubfileType` became five images.
Version 3 knew only ImageMagick's pyramids, which go down to a side of 64 pixels. Most writers stop once a level fits one tile.

| rule | verdict |
| --- | --- |
| any directory of half the size is a level | An A6 card after an A4 sheet, scanned alike, would silently lose a page |
| compare the pixels of the two | Certain, but every reading of any page would have to decode the others to number it. Not built |
| halvings that go on, or end where writers stop | Chosen: two in a row in tiles, three in strips, or down to one tile or 64 pixels. Sides may round either way |

The levels are dropped, and not read in place of the page as marked ones are. That would be faster, but would change the page's id.
The features version rises to 4 all the same, so that the levels' ids stay known as former ids, and a sync or a removal can end their listings.
A file is read as version 3 only if version 2 found several pages, so other files cost no further extraction.

A wrong guess: "the level fits one tile" alone took a second page for a level where the writer makes each page a single tile. It must be the first that fits.

## Pictures that cannot be read

A folder's PSD masters, PDFs and CR2 files were `ignored` with the exit code 0, like its text files, so a script took the collection for published.
The command ignored whatever was `unsupported_type` and lacked the ending of a format that we read.

To answer `bad_request` for those would have been one line, but changes HTTP's 415 for programs that rely on it.
The command now asks whether a file *claims* a picture, by its ending or by the table of signatures that the extractor's refusals use. Old Macintosh files have no ending, and TGA has no signature, so both are needed.
