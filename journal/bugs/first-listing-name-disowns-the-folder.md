# A command forgot its listings when one row got a `listing name`

**Found by** the tester of the clients, a model. It then neither deleted nor replaced them. Nor did `--manifest <(export)`.

**Cause.** A collection's hash has the manifest's path only while some row gives a name. A pipe's path differs each time.

**Fix.** A command reads both hashes, and takes its own manifest's claims under either as its own. `--delete` refuses a path under `/proc`.

**Cost.** A second index is read for each collection of a sync with a manifest.

**Tests.** `test_a_manifest_keeps_its_listings_with_its_first_name_and_without_its_last`, `test_a_manifest_without_a_lasting_path_cannot_delete`.
