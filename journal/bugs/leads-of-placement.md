# Three leads about placement

**A disk with write errors is reported as full.** True, by reading: a store whose log has failed reports no room, and the directory has one flag for both. The advice to free space was then wrong.
The health now names both causes. The field `full` of the status still covers both, since the store cannot tell a full disk from another failed write.

**Ranges reached epoch 48 after one tiny peer joined.** Shown on real peers, four on one machine and one with `--max-disk 1MiB`: up to 59 epochs within 15 s, and none in the 75 s after. So it is a burst and no loop.
The likely cause, which was not traced, is that offers are kept for half a second, so a peer that has filled up and resigned is chosen again on its old offer. It was left alone.

**A simulation of 900 peers with two lone machines did not finish in 500 s.** Not repeated on bare DHT peers. All 900 were ready after 15 simulated seconds and 28 s of processor time, with the lone peer
in all 2,048 ranges. Each further second took about 0.4 s. The whole peer's simulator was not tried at that size.
