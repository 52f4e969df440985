# A IIIF collection behind a password could not be synced

**Found by** the tester of the clients, a model, on real peers. Version 0.5.0 could take the password from `.curlrc`, which we stopped reading.

**Cause.** The server writes a document's links, so they lack the user's password.

**Fix.** The password of `--iiif` is added to each request whose URL begins with the very same scheme, host and port. Another spelling of the host gets none, which errs on the safe side.

**Cost.** None.

**Test.** `test_the_password_of_a_iiif_document_goes_to_its_own_site_alone`, which failed before.
