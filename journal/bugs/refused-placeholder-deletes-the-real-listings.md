# Once a placeholder was kept out, `--delete` removed the pictures that it stood in for

**Found by** the tester of the sync's fixes, a model. Two of five URLs served it, and lost their listings though their rows were there. No release had this.

**Cause.** [A file keeps its name's listing](delete-spares-a-namesake.md) only if its picture is listed, alike or in doubt. A skipped one is none of these.

**Fix.** A URL that still has its row keeps its listing. So does a file whose picture stands under several listed names. Sparing every skipped file would keep a picture that the user has overwritten with a removed one.

**Cost.** Such a listing stays until its row or file goes, or it is replaced or removed.

**Test.** `test_a_placeholder_that_is_kept_out_ends_no_listing_of_a_url` and `test_a_placeholder_that_is_kept_out_ends_no_listings_of_several_files`, which failed before.

**After 0.6.0.** The sync names such a listing, with the command that removes it. We also tried sparing that of every skipped file, and took it back: a picture that was deleted by renumbering stayed public, with the exit code 0.
