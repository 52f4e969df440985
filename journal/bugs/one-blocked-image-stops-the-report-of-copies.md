# One blocked image stopped `mosaic copies`

**Found by** the tester of the clients, a model. Every run ended with "no image has the id".

**Cause.** A 404 was accepted only if the publisher's own record had no listing, and a block leaves it there.

**Fix.** The image is named among the partial ones, and the others are searched.

**Cost.** None known.

**Tests.** `test_a_blocked_image_is_named_and_the_others_are_searched`.
