# A split waits for room in the range that its own list fills

**Found by** the lead, a model, in CI at 8d523e8. `test_a_list_that_fills_its_holders_splits_into_the_peers_that_join[joined_when_full-even]` failed once, and then passed 62 runs of 62 on later commits.
It is what remains of [an earlier bug](full-network-never-splits-after-peers-join.md).

**How it showed.** Among twelve peers with `--max-disk 20MB`, publishes stayed `busy` for 60 s at 560 images. The vocabulary had one word, whose three holders had 151,000 postings and no room.
The health said that 1 of 32 ranges lacked holders with room, and another peer had 32,633 postings and 5 MB of room.

**Cause.** A successor's key is a hash, so it can lie in the range of the word that retires. The list is deleted only when every posting is saved at its successor, and that successor has no room until the list is deleted.
The range cannot move, since no other peer has room for the whole list. Nor is it split, since one half would have nearly all its bytes.
The planner adds up the room of all peers, and does not ask where the successors lie. With 8 successors and 32 ranges, about one plan in four has one there. It matters only if the holders fill before the handover ends.

**Evidence.** We filled twelve such peers with a frozen vocabulary, and imported a plan. Each row is one run.

| stripes | of them in the list's range | result |
| --- | --- | --- |
| 11 | 0 | the word retired |
| 12 | 1 | still at 4% after 25 s. The holders had 150,900 postings, and the others 21,000 to 36,300 and at least 5.2 MB of room. The health was as in CI |
| 64 | 3 | still at 2% after 25 s |

The plan of the run in CI was not kept, so that run is matched by its figures alone.

**Fix.** A range splits if it is most of what its full first holder has, and three peers have room, but none for all of it. The half without the list then finds other holders as any range does.

**A failed first try** put that rule in the balancer, and the test still failed. We think that the balancer never saw the range: a holder whose store refuses writes is retiring, and the balancer looks only at settled ranges. The rule is now in `Plan`.

We tried neither of these.

- Training again until no successor lies in the word's range. It cannot help a stripe, an imported plan, or a split with more successors than there are ranges. And the holders may fill after the plan is made, so every split would have to pay.
- Deleting the part of the list that is copied, or copying into the reserve. Both change what keeps postings safe during a handover or on a full disk.

**Seen on the way.** Just after the 11 stripes had retired, the health said that 29 of 32 ranges lacked room, and two former holders had yet to give their space back. We did not measure how long that lasts.

**Cost.** Up to ten more ranges for each such list. A successor whose key agrees with the list's for those ten bits too would still wait.

**Tests.** `test_a_list_that_fills_its_holders_is_handed_over_though_a_successor_lies_in_its_range` forces it. It had failed in 5 runs of 5, and now passed in 6 of 6 with the same limits. The test that failed in CI has lost its excuse.
