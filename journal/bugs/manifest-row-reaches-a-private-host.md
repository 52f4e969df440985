# A stranger's CSV manifest can point the command into the user's network (open)

**Found by** the author of [the guard](../fetching-safely.md), a model. A row with a private address is fetched, and its thumbnail is published.

**Cause.** Rows count as the user's word. The guard also cannot see an intranet with public addresses, or what a proxy makes of a name.

**Not fixed.** Rows could need `--allow-host`, as the links of a public host do. That is one line, but it stops every nightly sync from a museum's own picture server
until its command is changed, and nothing tells a stranger's table from the user's.

**Test.** `test_a_row_of_a_manifest_cannot_point_to_a_private_host`, which is expected to fail.
