# A lone `recover` during an upgrade still erased the network

**Found by** a tester of the fixes, a model, in the first version of [lineages](foreign-folder-wipes-network.md).

**Cause.** A folder with data and no lineage took any from a peer that it knew, so that a lost note would do no harm. Folders of the older version have none either, and they followed the
first upgraded peer into its recovery.

**Fix.** A lineage says whether a recovery drew its root, and such a folder follows that only by invitation.

**Cost.** In a network that has once been recovered, a folder that loses this one note must be emptied.

**Tests.** `Lineages.FoldersWithoutOneDoNotFollowAPeerThatRecoveredAlone`, which I saw fail without the fix, and `tests/system/test_lineages.py`.
