# `DELETE` and `PATCH` acted without parameters that were sent in the body

**Found by** the tester of plain use, a model. `curl -X DELETE -d name=x` removed all of the image's listings.

**Cause.** Routes without a body discarded up to 1,024 bytes, for clients that send `{}` with every request.

**Fix.** They refuse any body but `{}`, `null` or blank space, with 400.

**Cost.** A client that sends any other body to such a route now gets 400, where its request used to be carried out.

**Test.** `test_parameters_in_a_body_that_is_not_read_are_refused`, which failed before.
