# A network of three could replace a dead peer only once

**Found by** the long promise check, with seed 57. The fix of [two old disks](two-old-disks-fork-the-network.md) caused it.

**Cause.** The newcomer became a fourth voter beside the dead peer. When that one lost its vote, the three were marked `unanimous` for good, so after the next death they could admit nobody.

**Fix.** Three voters that are not unanimous gain a fourth only when four members answer. Until then the newcomer takes the silent one's vote. That peer last ran in a network of three,
where only one disk may be old, so nothing is promised that unanimity would protect. The quorums are unchanged.

**Cost.** The silent peer loses its vote as soon as the newcomer gets one, and must be given one again if it returns. No format or protocol changes.

**Tests.** `Voters.ANetworkOfThreeReplacesOneDeadPeerAfterAnother` and `Voters.OneOfThreeThatWasReplacedGetsAVoteAgainWhenItReturns`.
I saw the first fail on the code before the fix. The second guards against keeping three voters for good.
