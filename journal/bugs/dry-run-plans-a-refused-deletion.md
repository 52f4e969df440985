# `--dry-run --delete` planned a deletion that the sync refused

**Found by** the tester of the clients, a model. 7 of 650 dry runs differed from the real run in this way.

**Cause.** The look of a new file was fetched from the network, where a dry run had not saved it.

**Fix.** A dry run keeps every look that it has worked out.

**Cost.** Up to 1.4 kB of memory for each new picture.

**Tests.** `test_a_dry_run_has_the_same_doubt_as_the_sync`.
