# Blocks in backups

**Problem.** Blocked listings stay stored, and a backup had them without the orders that hid them. A restore into a new network showed them again.

All options were weighed by argument.

| option | why not |
| --- | --- |
| Leave blocked listings out of the backup | A block can be lifted, and the listings would then be lost. |
| Copy the signed orders | They rest on the old network's root key and stewards. A network that honoured them would take orders from strangers. |
| Mark each listing as hidden | A second way to hide, which `unblock` would have to rewrite records for. It also forgets blocks on what is not published yet. |
| Always give the orders anew | An old backup would undo a later `unblock`. A steward who restores a stranger's file would sign whatever it holds, and erase innocent thumbnails. |
| Refuse the whole restore without a steward's key | One blocked image would keep a publisher from moving its collection. |
| The peer puts blocks into each page, in a new kind of frame, and the command signs them anew where they hide nothing | Built, and [left out](left-out-after-0.5.0.md): the `backup` of 0.5.0 took such pages for damaged. |
| Note the network's root key, and heed the blocks only in another network | A network that lost its orders to old disks would show the listings again. |
| **The command writes the blocks as ordinary items, and leaves out what this network's stewards have not decided on** | Chosen. It signs nothing, and prints the order that a steward can give. |

Blocks come first in a file, so the command knows those of all its sources before it sends anything. What was unblocked follows from the orders, and takes no more memory.

**What remains.** A program that uses `/v1/backup` must read `/v1/blocks` itself. A backup from before a block, restored alone, cannot know of it.
A backup does not carry unblockings, so with an earlier and a later one, the steward is also asked about what only the earlier one blocked.
