# After a restore, one folder with a newer vocabulary hid the restored images

**Found by** the testers of the operator's tools and of storage, both models. A client that had joined after the backup missed every image. As a holder, it made
every peer miss them, for good.

**Cause.** A retirement was believed wherever it came from. The restored holders had never carried it out, so lookups went to empty successors.

**Fix.** The folder is turned away, like [any from a past that was given up](restore-then-later-peer-returns.md).

**Rejected.** Carrying out such retirements. The restored network may have split the same word in another way by then.

**Cost.** That folder cannot be used in the restored network, and must be emptied. The rest is the cost of [the lineage](restore-then-later-peer-returns.md).

**Tests.** The lineage is checked below gossip, so `Latecomers/Restore.*` covers it. The testers' scripts run it with words.
