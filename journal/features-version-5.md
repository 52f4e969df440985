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

- **A former id can be another file's present one.** That of a cut-out is the whole photograph's, so removing the PSD would remove the photograph. A listing that a sync has noted under version 5 is therefore no former one.
  A PSD's must also have its name, place or length. At first we only ruled out other formats' endings, and a tester lost a photograph that was named by its number, and another to a sync. `get` showed it too.
- **A twin's listing under the former id looked abandoned,** so two copies with different texts failed every sync. The same tester found that.
- **A new page has no former id.** The first sync would have published the later pages of a removed album, and the thumbnails of a withdrawn one. They follow the first page.
- **A block names one id.** The first sync would have moved a blocked listing to its new one, so it now reads the blocks.
- **A peer outlives its package,** and then starts the new extractor. So the request keeps its size, with the new number in the upper half of the version, and the flag is never set for version 4.
- New refusals hold only from version 5, so a damaged file that was published can still be removed by its file.

## Over HTTP

The manual tells a script that publishes everything again to give `unless_removed`. So with that, and only for a flagged picture, the peer works out the ids of version 4 too.
It reads their records, and then refuses, or replaces the old listing. A removal of the old id between those two steps is missed. Other publishes and all searches know only the present id, since each would cost several readings.

`tests/system/test_former_ids.py` has the cases.
