# Sound pictures failed if their `Content-Encoding` was no compression

**Found by** the tester of the sync's fixes, a model. Object stores echo labels such as `aws-chunked` or `UTF-8` from an upload. No release had this.

**Cause.** libcurl's decoding refuses a label that it does not know.

**Fix.** A body that cannot be decoded is fetched again as it is. Unlike a list of harmless labels, that also covers a plain file that is labelled `gzip`.

**Cost.** A second request for each such file.

**Test.** `test_a_plain_answer_is_taken_whatever_encoding_it_names`, which failed before.
