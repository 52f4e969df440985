# Over a slow line, a folder's publish saved nothing

**Found by** the tester of the clients, a model, with 100 JPEGs and 500 kbit/s from the command to the peer.

**How it showed.** Nothing was published, and the command blamed a busy network. Four jobs worked, and so did 0.4.0.

**Cause.** 64 writes shared the line, and each took 46 s where [its limit](K1-late-write-overrides.md) allowed 12. The limit only doubled, and the patience had run out before it was long enough.

**Fix.** After a late write the limit is twice the time that it took, up to the request's timeout of 70 s, and the patience begins again. A write that reaches that timeout advises fewer `--jobs`.

**Tests.** `test_a_write_that_the_line_made_late_does_not_use_up_the_patience` in `tests/system/test_slow_lines.py` failed without the fix.

**Cost.** Where a peer answers `busy` only after a write's limit, a command can take up to three more tries, each with its patience, before it fails. On a slow line each job's first write is still sent twice.
