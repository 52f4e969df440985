# Version 5 of the features

Five fixes change ids: [JPEG XL](bugs/ids-differ-between-processors.md), [PSD](bugs/psd-transparency-is-ignored.md), [few tones](bugs/bitonal-jpeg-2000-loses-its-lines.md), [masks](bugs/raw-file-is-indexed-by-its-mask.md) and [pages that halve](bugs/pages-that-halve-pass-for-a-pyramid.md).
An id hashes the descriptors and not the version, so all other files keep theirs: about 1,260 did, against 0.5.0.

## When to work out former ids

That takes three more readings of a file, and six of a JPEG XL, one for each set of instructions that version 4 may have had.

| option | |
| --- | --- |
| for every new file | Each first publish would take four times as long |
| on a sign in the network, as before | A file that is renamed before its first sync gives none, and loses its texts |
| **the reader says that it took a new path** | One flag in its answer. Only those files pay |

The flag also tells the cache of URLs to keep the whole file. It kept only the features of a single page, which have no former ids.

## Traps

- **A former id can be another file's present one.** That of a cut-out is the whole photograph's, so removing the PSD would remove the photograph. A listing that a sync has noted under version 5 is therefore no former one. Nor is one whose name has another format's ending, if the file is a PSD.
  Two cut-outs of one photograph that no sync has seen since still go together, as they did in 0.5.0.
- **A new page has no former id.** The first sync would have published the later pages of a removed album, and the thumbnails of a withdrawn one. They follow the first page.
- **A block names one id.** The first sync would have moved a blocked listing to its new one, so it now reads the blocks.
- **A peer outlives its package,** and then starts the new extractor. So the request keeps its size, with the new number in the upper half of the version, and the flag is never set for version 4.
- New refusals hold only from version 5, so a damaged file that was published can still be removed by its file.

## What is not done

A peer works out no former ids, since each upload would cost several readings, and the records would need ids that are aliases. So HTTP and Python see such a file as a new image.

`tests/system/test_former_ids.py` has the cases.
