# Neither deleting its line nor `--reset-options` undid `advertise`

**Found by** the tester of the operator's tools, a model.

**Cause.** It is a field of the membership and no kept option, and was cleared only when `listen` changed.

**Fix.** The membership notes whether it came from a config file, and both ways now undo it. `--reset-options` keeps it for a peer that listens on `0.0.0.0`, which cannot start without one and may
have found it by itself. In an older folder it counts as given on the command line.

**Cost.** One optional field in `membership.json`. A start with `--reset-options`, or with a config file that has lost the line, now forgets an address that it used to keep.

**Test.** `test_advertise_is_undone_like_any_other_option`.

`test_advertise_is_undone_like_any_other_option` was later seen to fail with 9d7d5af.
