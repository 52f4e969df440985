# A TIFF with an EXIF thumbnail was called damaged, or got a second page

**Found by** the tester of the clients, a model, with files that exiv2 had written.

**How it showed.** A sound TIFF that 0.4.0 read was refused as damaged. If the thumbnail's directory stated a size, the thumbnail was published as a page, and could show what a crop had cut off.

**Cause.** Every directory of the chain counted as a page, and libtiff refuses one that has no size.

**Fix.** A last directory is no page if it is whole, has neither strips nor tiles, and holds a JPEG or only a C2PA manifest. One that states a size must also follow a single page that is not itself
in old-style JPEG, and be at most 512 pixels long. Any other that cannot be read is still damage, since it may be a lost page.

**A regression,** found by the tester of the clients' fixes, a model. At first the thumbnail kept its former id, so that a sync ended its listing. A retouched file with the same thumbnail was then skipped as removed.
It now has no former id. One that 9d7d5af published stays as another image of the file's name, until it is removed. `test_a_picture_whose_thumbnail_was_a_page_can_be_retouched` imitates that version's listings, and failed without the fix.

**What is left.** BigTIFFs, other directories of metadata and two such directories in a row are refused as before. Behind several pages, a thumbnail that states its size is still a page.
That, a thumbnail beside a C2PA directory, and the listing that stays each have an expected failure.
That one's cache is empty. With the cache of 9d7d5af itself, the last tester of the clients, a model, saw the listing go with `remove FOLDER`, and with the file alone and `--replace`.

**Tests.** `tests/system/test_tiff_and_raw_files.py` is the tester's script. Four cases failed without the fix. Its C2PA file is an imitation. Three cases of damage are controls.

**Cost.** The page's id is the same, and no format changes.

**Outcome.** Features version 4 drops every trailing directory of that kind, behind any number of pages. The thumbnail has its former id again, since a sync now tells a superseded listing from a removed one. See [pictures that were passed over](../pictures-passed-over.md). BigTIFFs with a trailer are still refused.
