# A peer whose disk turns slow during an overload is not suspended until that ends (not fixed)

**Found by** a reading of the rules, by a model. A holder that is itself congested convicts nobody, [on purpose](K16-three-slow-holders.md): in an overload all are late, and copying would add to it.

**How it shows.** Six simulated peers got three times their peak load, and the fault began 20 s before that ended. The limit is 10 s.

| fault of one peer | seconds until it was suspended, three seeds |
| --- | --- |
| syncs of up to 1.5 s | 23, 26, 26 |
| half of its datagrams lost | 3, 10, 11 |
| packets of over 600 bytes lost | 6, 7, 7 |

**Tried.** Congested holders [now judge](../five-voters.md#congested-judges), and it still takes 27 s. That overload lets in no publish, so no batch shows the slow disk until it ends.

**Test.** `SixPeers.OneGetsASlowDiskDuringAnOverload` is an expected failure. It fails for real if the peer still serves 10 s after the overload.
