# A huge `.npy` header stopped a peer for 7 to 10 s

**Found by** the tester of inputs, a model. One search with no token and no `Content-Type` took 2.2 GiB.

**Cause.** A body that is judged by its content kept the limit of a picture, whatever it turned out to be.

**Fix.** Once the format is known, its own limit applies before any parsing, also inside a form. A `.npy` header may have 10,000 bytes, as in NumPy. A form's other fields, which were copied
and checked at any size, may have 32 KiB each.

**Cost.** Bodies, `.npy` headers and form fields past those limits are newly refused. No cost in speed is known.

**Test.** `test_a_body_that_is_judged_by_its_content_gets_the_limit_of_what_it_is` in `tests/http/test_routes.py`, which failed before.
