# After a large loss and `recover`, ranges stayed short of holders

**Found by** the tester of large networks, a model. Five of 170 peers survived. After `recover`, 16 to 37 of 256 ranges kept one or two holders, and saved nothing.

**Cause.** A range recruits among the 48 nearest peers that are listed as live. Gossip blames nobody while most are silent, so the dead stayed listed.

Our test then showed a second cause. A recovery announced each rebuilt range once, and did not look at the replies. Six announcements never took effect.
The recovering peer was no member of those ranges, so no heartbeat made up for that, and they stayed stuck though the command had succeeded.

**Fix.** A recovery that draws a new root lists the silent as gone. Every recovery sends each configuration to its members until they acknowledge it, and fails if one stays silent.

**Cost.** One more call for each member of a rebuilt range.

**Test.** `ForcedRecovery.LetsAFewSurvivorsOfManyFindEachOther`.
