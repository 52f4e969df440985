# `--take-over` deleted the listings of another manifest

**Found by** the tester of the clients, a model. One of a folder's two manifests was renamed. The advised option then removed all that the other listed.

**Cause.** It lapsed the claims on every listing of the folder that had no row here.

**Fix.** It lapses them only where this command has a claim, or the file is gone. Another manifest's listings are named only if it shares some with this one.

**Cost.** A row that goes together with the manifest's old name is named, and must be removed by hand.

**Tests.** `test_taking_over_spares_what_only_another_manifest_has`.
