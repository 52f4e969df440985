# An undo file kept `--delete` from removing the listings of URLs

**Found by** the tester of the clients, a model, on real peers.

**How it showed.** After overwritten titles had been put back, a row was dropped from the manifest. `--delete` kept its listing as another manifest's, with exit code 0.

**Cause.** Each manifest of URLs is a collection, and so was the undo file. Its claim never lapsed, since nobody syncs it again. A folder's claims lapse with the file.

**Fix.** A manifest in the undo folder leaves the claims and the collection of a listed URL as they are.

**Not taken.** Knowing an undo file by its columns, which a user's table may have too. So one that is copied elsewhere counts as a manifest, and `--take-over` ends its claims.

**Cost.** None.

**Test.** `test_an_undo_file_does_not_keep_the_listing_of_a_url`.

**Later.** A tester of that fix, a model, gave the undo file after the URLs had been signed anew. It listed the old URL again, in its own collection, and left the bad title. Such a row now fails with advice.
Giving the texts to the listing that has the row's image would be kinder, but is a guess among twins. The test is `test_an_undo_file_lists_no_url_that_has_been_signed_anew`.
