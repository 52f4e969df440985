# A slow machine with four of seven votes keeps the others busy (open)

**Found by** a tester, a model, in 3 of the 400 seeds from 710001 with `--uneven`. Nothing was lost or wrong.

**How it showed.** Each had one large machine, all of it slow, and three sound machines with one peer each. A request at a sound peer was `busy` 15 s later.

| seed | the large machine | what the ranges did |
| --- | --- | --- |
| 710165 | 8 peers, loses 31% of its datagrams | All had suspended its holder within 6 s. A search was busy all the same. |
| 710169 | 15 peers, loses packets of over 792 bytes | None suspended its holder, though each went through about two epochs. |
| 710400 | 100 peers, takes up to 2.5 s to sync | It still led the ranges that were looked at. |

**Likely cause.** Seven voters are chosen whatever their machines, so the large one has four. Every lease and every epoch then needs an answer from it.
The release chooses voters in the same way. It passed 161 of these seeds, which is too few to tell its rate from this one, and it draws other faults for them.
So a part of the [floor](../floor.md), which makes each configuration larger, is not ruled out.

**No fix was tried.** Five voters, two of them on the large machine, would let the three decide alone. But a range would then outlive only two deaths instead of three.

**Test.** None, since any change to the messages draws other faults for these seeds.
