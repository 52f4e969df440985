# Two machines that traded addresses never followed them

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two peers on one port were stopped, and their machines got each other's address. Both stayed cut off, and among four peers every publish was `busy`.

**Cause.** A peer asked where it was only after a time with no datagram at all. Each of the two kept getting what was sent to the other.

**Fix.** It also asks once its own calls have had no reply for 8 s, which is when the health says that it is cut off.

**Cost.** A peer that is cut off in one direction now asks too, at most every 30 s after the first tries.

**Test.** `tests/system/test_membership.py`, from the tester's script. We saw its swapped cases fail without the fix.
