# After a restart of all, an emptied peer whose invite led to nobody stopped a small network

**Found by** a tester of the operator's tools, a model. After a power cut or a restore of 3 to 6 peers, one came back empty, with an invite that named only itself or a founder that had left.
It never joined, and the others waited for its vote. 9d7d5af does not have it.

**Cause.** [Such a folder](emptied-founder-never-rejoins.md) followed only a confirmed caller. Nobody is confirmed until the range of key 0 has decided, and that needed this very peer.

**Fix.** From 5 s after its start it also follows a caller whose lineage has been [upheld](missed-member-undoes-a-restore.md) meanwhile. So two or three voters of key 0 must have answered each other, and a lone stray cannot capture it.

**A second way in.** In a running network, two emptied peers never joined if one's invite named the other, and nobody else alive. Having met each other, they no longer believed callers. That condition is gone.

**Cost.** Such a network starts 5 s later than with a better invite. The folder may follow peers that a restore has missed, if they are enough to undo it, as it would if its invite named them.
A peer that waits for a founding joins an earlier network with its secret that calls it, as its founder already did.

**Tests.** `Lineages.AnEmptyFolderWithNobodyToAsk…`, and the tester's `test_restarts_of_all.py`.
