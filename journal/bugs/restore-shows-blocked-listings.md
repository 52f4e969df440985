# A restore into a new network showed blocked listings

**Found by** a model, by reading, before version 0.5.0.

**How it showed.** Stewards blocked an image and a publisher. After a backup was restored into a new network, both were served again, and the command exited with 0. Copied data folders did the same.

**Cause.** Blocked listings stay stored, and a backup had them without the orders that hid them.

**Fix.** A backup [names the blocks](../blocks-in-backups.md), and a copied folder's are read from its orders. The restore leaves those listings out until the new network's stewards have decided on them.

**Cost.** One more request for a backup, and two for a restore with blocks. Such a restore into a new network exits with 1 until a steward has acted.

**Test.** `test_a_new_network_shows_nothing_that_the_old_one_had_blocked`.
