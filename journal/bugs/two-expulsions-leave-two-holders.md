# Two expulsions at the same moment left two holders

**Found by** the tester of the members, a model, on real peers.

**How it showed.** Four peers were 100 ms apart. Two of them each took the expulsion of one of the others, without `--now`. Both expelled peers exited, so every image had two copies and publishes were `busy`. That happened in 4 and in 8 of 10 networks.

**Cause.** Each warden judged only its own cut. `Papers::consider` then joined the two keys, without asking what the ranges can bear.

**Fix,** at level 2. Before it draws a key, a warden swaps one entry of the DHT, which names the holders that are being cut. The loser counts those as lost, and spares its own if it must.

| option | verdict |
| --- | --- |
| compare orders with all holders before a cut | Two wardens with both orders can still choose differently |
| a lease on the turn, from the holders at stake | The winner's key can arrive after the lease has ended |
| write an intent, then read the others | Both give way, and nobody may take an intent back |
| cut only once the ranges have dropped the holder | Every expulsion would last as long as a repair |
| compare and swap at a first holder | Chosen. The orders stay out of the DHT, so a range that is down delays only the cut |

**A wrong guess.** The claim alone still left two holders in the simulator. The spared one began to leave at once, and counted the cut one among those that stay. It now waits for that one to be gone, if three would not be left.

**Cost.** Two round trips and a sync for the first cut, and two more round trips for each later one. If the claim is not saved in 6 s, the expelled are `handing over` until it is. A claim whose order was lost delays the next cut by 10 s.

**Tests.** `Expulsions.ACutWhoseKeyComesLateIsCountedAllTheSame` fails without the claim, and `TwoAtOnceLeaveThreeHolders` without the wait.
That one and `FiveStubbornHoldersAtOnceGoOneAfterAnother` pass without the claim, so the old expected failure had shown only the second cause.
