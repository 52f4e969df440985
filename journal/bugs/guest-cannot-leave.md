# `mosaic leave` at a guest hung without a word

**Found by** a tester who followed the manual, a model. It had printed nothing after 80 s.

**Cause.** A leaver asks the holders for seats that it may have forgotten, and they give a guest no reply to that.

**Fix.** A client that has no replica leaves as soon as it owes no records.

**Cost.** None.

**Tests.** `test_a_guest_leaves`.
