# Blocks in backups

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

**Problem.** Blocked listings stay stored, and a backup had them without the orders that hid them. A restore into a new network showed them again.

All options were weighed by argument.

| option | why not |
| --- | --- |
| Leave blocked listings out of the backup | A block can be lifted, and the listings would then be lost. |
| Copy the signed orders | They rest on the old network's root key and stewards. A network that honoured them would take orders from strangers. |
| Mark each listing as hidden | A second way to hide, which `unblock` would have to rewrite records for. It also forgets blocks on what is not published yet. |
| Always give the orders anew | An old backup would undo a later `unblock`. A steward who restores a stranger's file would sign whatever it holds, and erase innocent thumbnails. |
| Refuse the whole restore without a steward's key | One blocked image would keep a publisher from moving its collection. |
| **The peer leaves out what the archive blocks and its own stewards have not decided on. The command gives those orders first, where they hide nothing that is shown** | Chosen. |

The rule sits in the peer, so a program that uses `/v1/backup` and `/v1/restore` gets it too. The ledger now remembers what was unblocked.

**What remains.** A backup does not carry unblockings. So after an earlier and a later backup are both restored into a new network, what only the earlier one blocked is blocked, and its thumbnails are erased. The later file still has them.
