# An image that `recover` brings back cannot be removed by its name (open)

**Found by** the tester of the recoveries' fixes, a model. It came with [the reading of dropped survivors](recover-ignores-a-dropped-survivor.md).

**How it showed.** One of seven peers was off and dropped, and 100 images were removed. All others but one died, and `recover` read the dropped peer's copies. That brought 35 images back, as the manual warns.
For 22 of them, a new removal by name was 404, and searches went on returning them. It showed in 2 of 2 runs.

**Cause,** by reading. The record returns with its mark of being done, so no holder looks at it again. A part of the catalogue that survived has the first removal, and a removal by name goes by the catalogue alone.

**No fix was tried,** since it was found too late. One would have holders compare each record of a rebuilt range with the catalogue. We kept the fix that caused it, because losing those images was worse.

**Test.** `test_revived_images.py`, the tester's script, is expected to fail.
