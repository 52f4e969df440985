# A spare or a client followed the peer that it had joined through into a lone `recover`

**Found by** wide seed 3104080 at `7690c5c`, on 102 peers. The lease check saw a holder answer in epoch 6 though a recovery's epoch had dropped it.

**Cause.** The holder was right, and the recovery was not the network's. A peer had died, returned alone, and been told to recover.
A spare had joined through it 86 s earlier, and had no seat. The rule for [a newcomer that is too late for a muster](empty-folder-turned-away-just-after-recover.md)
had no limit in time, so the spare left the live network for that one stale disk. There it could show removed images and miss new ones.
A client never has a seat, so it was open to this for the whole of its first run.

**Fix.** The rule holds only if the sponsor had answered a muster when the newcomer joined, and for 20 s from that muster, as a spare's invitation does.

**Cost.** A newcomer that joins just before a muster, and that gossip has not made known by its last pass, is turned away and told to use `--rejoin`.

**Rejected.** A limit from the join alone. A sponsor that is cut off at once can recover alone within it.
Following only once no kin is heard: two newcomers would keep each other in the old past.

**Tests.** `Invitations.AreNeededByAPeerWithoutASeatWhoseSponsorRecoversAloneLater` fails without the fix.
`Invitations.AreNotNeededByANewcomerThatIsTooLateForTheMuster` is the rule's first deterministic test.
