# Two expulsions at the same moment leave two holders

**Open.**

**Found by** the tester of the members, a model, on real peers.

**How it showed.** Four peers were 100 ms apart. Two of them each took the expulsion of one of the others, without `--now`. Both expelled peers exited, so every image had two copies and publishes were `busy`. That happened in 4 and in 8 of 10 networks.

**Cause.** Each warden judges only its own cut. `Papers::consider` then joins the two keys, without asking what the ranges can bear. By reading, expulsions at several peers of a larger network can cut all four holders of a range.

**Not yet tried.** Agree on cuts before drawing a key, or shut a holder out only once its ranges have configurations without it. Peers of 0.5.0 would follow neither rule, so it needs a new level.

**Test.** `Expulsions.TwoAtOnceLeaveThreeHolders` is expected to fail.
