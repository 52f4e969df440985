# An answer with `Content-Encoding: gzip` was refused as no picture

**Found by** the reviewer of the code, a model. An object store sends files as they were uploaded.

**Cause.** Nothing read that header.

**Fix.** [libcurl](../fetching-with-libcurl.md) decodes the body. The limit on size counts decoded bytes.

**Cost.** None.

**Test.** `test_a_compressed_answer_is_decoded`, which failed before.
