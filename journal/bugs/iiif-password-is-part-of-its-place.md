# After a change of the password in `--iiif`, `--delete` misses dropped canvases

**Open.** 0.5.0 has it too.

**Found by** the tester of the clients, a model, on real peers. The canvas stayed listed, nothing named it, and the exit code was 0. A changed key in the query does the same.

**Cause.** A IIIF collection is known by a hash of its whole URL, so it then counts as another one, as a moved folder does.

**Why it stays.** We weighed these by reading, and ran none.

| option | why it lost |
| --- | --- |
| Hash the URL without its password or query | Two accounts or queries may show different parts of a collection, and each sync would then delete the other's pictures. |
| Leave out only the password, and keep the user's name | It is the likeliest fix, but covers no key. Every note must move to the new hash while the old password is still given, and 0.5.0 would then miss deletions after a rollback. |

**Way round.** Sync with `--delete` just before the URL changes, and add `--take-over` to the first sync after. Remove by name what was dropped in between.

**Test.** The case of a new password in `test_a_dropped_canvas_goes_whatever_the_password` is expected to fail.
