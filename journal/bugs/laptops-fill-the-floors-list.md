# Five laptops that wake lift the floor of three servers

**Open.** 0.5.0 has it too.

**Found by** the tester of votes, a model, on real peers.

**How it shows.** Two servers and five laptops that have yet to sleep fill the list of seven machines. A third server joins. While it is down, all five laptops turn part-time. The floor goes, and one machine can then acknowledge a publish alone.

**Cause.** A full list takes no further machine, and keeps no trace of those left out.

**Why it is open.** A longer list only moves the limit. A mark for "there were more" would keep the floor for good on one server with many laptops, since nothing says when the unlisted ones have slept.

**Test.** `SettingTheFloor.AThirdServerCountsThoughLaptopsHaveFilledTheList`, an expected failure.
