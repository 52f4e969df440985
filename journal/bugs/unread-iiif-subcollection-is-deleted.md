# `--delete` removed the pictures of a IIIF subcollection that answered 503

**Found by** the tester of the sync's fixes, a model. Its parent embedded a part of its list, and the other members were removed with exit code 0. No release had this.

**Cause.** Any failure to fetch an embedded collection's own document was ignored, though its members were published on other days.

**Fix.** If its id is the URL of another document, that must be read like any other. Excusing only 404 was rejected: a server under repair answers that too.

**Cost.** A collection whose embedded parts have URLs that never answer is published, but the sync exits with 1 and deletes nothing.

**Test.** `test_an_embedded_list_does_not_stand_in_for_a_document_that_cannot_be_read`, which failed before.
