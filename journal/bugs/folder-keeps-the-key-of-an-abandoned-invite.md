# A folder kept the key of an abandoned founding

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** The founder started over, and sent a new invite. The peer accepted it, and was "looking for the network" for the 75 s watched, in 5 of 5 runs.

By the time of the fix it showed otherwise, and our first test passed without the fix. The peer now joined, but in 6 of 8 runs all peers of the new network took the abandoned invite's secret for their traffic key. So whoever had the old invite had that key.

**Cause.** `find_membership` allowed the change of invite, but left the file `orders`, which has the first invite's secret as the traffic key. Of two keys without expulsions, the higher fingerprint wins.

**Fix.** A folder that never joined loses that file when it is given another network's invite. That happens under the folder's lock, and before the new invite is saved. A folder whose `membership.json` is damaged or missing keeps it.

**Test.** `test_a_folder_brings_no_key_from_an_abandoned_founding_into_the_next`.

**Cost.** None.
