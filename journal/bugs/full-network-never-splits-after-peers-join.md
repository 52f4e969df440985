# A list that filled its holders never split, however many peers joined

**Found by** a tester of [the fix for splits without room](full-during-a-split-removals-free-nothing.md), a model. That fix caused it. It breaks B9 and B16.

**How it showed.** Four peers with `--max-disk 20MB` were filled while their list was whole, and eight more joined. The list grew until it filled four peers alone.
Publishes then stayed `busy` at about 500 images, while eight peers held no posting.

**Cause.** A first holder began a split only if it had room itself for twice its share of the copy. But the list is what fills that peer, and moving it only fills another.

**Fix.** A first holder that lacks that room asks all peers for theirs, at most every 2 s. It splits if three copies of the list fit, with at most one on each peer, and counting half the room of the list's holders.
With three peers that is still twice the list at each. `WordList` has a new field for this, `bytes_until_full`.

**Not taken.** Asking twice the room of the other peers too: by the tester's figures, eight peers with 9 to 12 MB each would still have been too few.

**Cost.** Peers can again fill up during a split, if publishes outrun it. We filled small networks with 16 threads and `--split-at 85000`, then removed a third of the images. Each figure is from one run.

| `--max-disk` of the peers, in MB | images until `busy` | publishes after the removals |
| --- | --- | --- |
| 8 × 20 | 375, during the split; 493 without this fix | saved; `busy` for 45 s without this fix |
| 4, 5 or 6 × 20, with no split | 320, 348, 373 | saved |
| 20, 20, 20, 200 | 320 | saved |
| 16, 20, 24, 28, 32 | 441 | saved |
| 20, 20, 20, 200, 200 | 376 and 406; 355 without this fix | `busy` for 45 s in the first run, saved in the second; saved without this fix |

**What remains.** That first run had [a cause of its own](old-copy-keeps-a-full-network-busy.md).
With five or six equal peers the others cannot take three copies, so the list stays whole, and they keep 6 to 8 MB of room.

**Test.** `test_a_list_that_fills_its_holders_splits_into_the_peers_that_join`. Of the two cases in which peers join when full, the one with equal peers failed without the fix.
The other passed, since its newcomers are large enough.
