# A stranger's CSV manifest could point the command into the user's network

**Found by** the author of [the guard](../fetching-safely.md), a model. A row with a private address was fetched, and its thumbnail was published.

**Cause.** Rows counted as the user's word, and nothing tells a stranger's table from the user's.

| option | verdict |
| --- | --- |
| trust a table whose hosts are all private, or all one | A stranger can write such a table |
| trust hosts from which the publisher has listings | Rows with a `listing name` leave no trace of their host, and one success of the hole would keep it open |
| fetch, but publish no thumbnail | Descriptors give a likeness too |
| always need `--allow-host` | It also stops every trial of a local web server with a local cluster, where nothing can leak |
| need it, but for loopback rows in a network that runs on loopback | Chosen |

**Cost.** A nightly sync from a museum's own picture server fails until it gets `--allow-host`. The message names the host, and the listings stay. Behind a proxy, so does a host that the machine cannot look up.

**What is left.** With a network on loopback, a row still causes a `GET` to a port of that machine. The guard cannot see an intranet with public addresses, or what a proxy makes of a public name.

**Test.** `test_a_row_of_a_manifest_cannot_point_to_a_private_host`.
