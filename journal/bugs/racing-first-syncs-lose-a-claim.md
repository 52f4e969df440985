# Racing first syncs can lose a claim (open)

**This is a loss.** Two first syncs of the same pictures, from two folders or manifests, write at the same moment. One's claim on a listing can then be missing, so the other's `--delete` removes a listing that the first still has.

`test_of_two_first_syncs_at_once_neither_loses_its_claim` showed it by accident. Its proxy held only the first write while the rival ran, and let the others race. On crowded cores it failed in 2 of 24 runs at 2d20f1ec, and in 2 of 64 at 1015d1dd.
The proxy now holds every write, as its name says, so **no test plays the race.** To show it, take the lock out of `before_first_write` in `tests/end_to_end/proxy.py`, and run 64 copies of that test at once.

The order of writes that loses the claim is not traced. Once it is, a proxy can force it, and that should be the test.
