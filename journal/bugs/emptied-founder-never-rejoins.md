# An emptied peer whose invite leads to nobody never rejoins

Found by the lead, a model, when the fix of [another bug](founder-put-back-founds-again.md) left the founder "looking for the network". The lineages caused it: 9d7d5af does not have it.

**How it showed.** The first invite names only the founder. When the founder lost its disk and started with that invite, as the manual says, it never
joined, and nor did anyone else with that invite. The same went for any emptied peer after the founder's death.

**Cause.** An empty folder took a lineage only from a peer that it had called. These peers have nobody to call, and depend on being called.

**Fix.** An empty folder also believes a caller whose lineage is confirmed, if it has no contact but itself, or has met nobody within 5 s.

**A wrong first version** left out a founder that still has its right to found, so that a leftover peer of an earlier network with the same secret could not capture it.
But then a founder on a rolled-back disk would wait for newcomers and found a second network. Joining what already runs is the safer mistake, and is what 9d7d5af did.

**Cost.** An empty folder with nobody to ask joins any working network with its secret that calls it, even an earlier one. If its invite names others, it waits 5 s first.

**Test.** `test_an_emptied_peer_whose_invite_leads_to_nobody_is_found_by_the_others` in `tests/system/test_restarts_of_all.py`. Both cases failed on 7b15b5b, and pass on 9d7d5af.
