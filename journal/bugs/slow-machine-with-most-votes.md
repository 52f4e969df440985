# A slow machine with four of seven votes keeps the others busy (fixed where three other machines have a peer each)

**Found by** a tester, a model, in 3 of the 400 seeds from 710001 with `--uneven`. Nothing was lost or wrong.

**How it showed.** Each had one large machine, all of it slow, and three sound machines with one peer each. A request at a sound peer was `busy` 15 s later.

| seed | the large machine | what the ranges did |
| --- | --- | --- |
| 710165 | 8 peers, loses 31% of its datagrams | All had suspended its holder within 6 s. A search was busy all the same. |
| 710169 | 15 peers, loses packets of over 792 bytes | None suspended its holder, though each went through about two epochs. |
| 710400 | 100 peers, takes up to 2.5 s to sync | It still led the ranges that were looked at. |

**Likely cause.** Seven voters are chosen whatever their machines, so the large one has four. Every lease and every epoch then needs an answer from it.
It can also decide alone: in `--seed 720005 --uneven --peers 5`, the three small machines ended up suspended.

**It is older than the [floor](../floor.md),** since 96fc6b6 fails that seed at the same check. These counts are too small to tell whether it has become more common.

| seeds | 96fc6b6 | with the floor |
| --- | --- | --- |
| from 710001 | 0 of 161 | 3 of 400 |
| from 720001, with `--peers 5` | 1 of 189 | 3 of 151, of which 720117 and 720126 were not traced |

**Fix.** [Five voters](../five-voters.md), two of them on the large machine.

**Test.** `LargeMachine.*`, of which two fail without it.

**Expected to fail.** `KnownStops.TheMachineWithMostPeersGetsABadLineBesideTwoLonePeers`.
