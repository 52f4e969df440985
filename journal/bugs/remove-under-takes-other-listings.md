# `remove PATH --under NAME` removed another listing

**Found by** the tester of the clients, a model. `remove 1.jpg --under copy.jpg`, given from the wrong folder, removed `1.jpg` and kept `copy.jpg`.

**Cause.** A path without a file counted as a name, and a removal by name ignored `--under`.

**Fix.** That, and `--name` beside `--under`, is refused before anything is removed.

**Cost.** None known.

**Tests.** `test_under_is_refused_beside_a_name`.
