# A peer could leave before anyone heard that it had

**Found by** the tester of upkeep, a model. The others then listed it as gone, and stayed `degraded`.

**Cause.** The news was only queued for gossip. If the leaver's partners had just left too, it never got out.

**Fix.** The roll call, which a leaver must finish before it goes, carries its own row.

**Cost.** A new field in `RollCall`, `farewell`, which only a leaver fills.

**Test.** `LeavingAlone.IsHeardOfWithoutGossip`.
I saw that fail with the fix taken out.
