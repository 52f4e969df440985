# A deeply nested IIIF document killed `mosaic publish`

**Found by** the tester of the clients, a model. A value of 200,000 nested lists gave SIGSEGV.

**Cause.** `ordered_json` copies an object's fields when it grows, and a copy recurses.

**Fix.** `parse_json` refuses over 100 levels, and objects of over 1,000 fields. It reads the answers of peers too.

**Cost.** One more pass over the bytes of each answer that a command gets.

**Test.** `test_a_document_that_is_nested_too_deeply_is_bad`, which failed before.
