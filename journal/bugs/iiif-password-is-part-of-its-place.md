# After a change of the password in `--iiif`, `--delete` misses dropped canvases

**Open.** 0.5.0 has it too.

**Found by** the tester of the clients, a model, on real peers. The canvas stayed listed, nothing named it, and the exit code was 0. A changed key in the query does the same.

**Cause.** A IIIF collection is known by a hash of its whole URL, so it then counts as another one, as a moved folder does.

**Why it stays.** We built the second of these and ran it once on real peers. The others we weighed by reading.

| option | why it lost |
| --- | --- |
| Hash the URL without its password or query | Two accounts or queries may show different parts of a collection, and each sync would then delete the other's pictures. |
| Leave out only the password, and keep the user's name | It mends the case that was found, but covers no key. With `api:key1` and `api:key2` showing different canvases, one sync deleted the other's picture with exit code 0, which trades a wrong answer for a loss. After a rollback, 0.5.0 missed one dropped canvas in silence and kept another. |
| Let the URL without secrets be the collection, and the whole URL its manifest | It would name the dropped canvases and delete nothing unasked, so it is the one to try next. But every note must be rewritten while the old password is still given, and a rollback suffers as above. |

**Way round.** Sync with `--delete` just before the URL changes, and add `--take-over` to the first sync after. Remove by name what was dropped in between.

**Test.** The case of a new password in `test_a_dropped_canvas_goes_whatever_the_password` is expected to fail.
