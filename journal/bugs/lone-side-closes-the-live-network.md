# An order after a lone `recover` shut out the live network's holders

**Found by** the tester of the members, a model. One of nine peers was cut off, recovered and closed. When its line returned, up to all 8 live holders exited.

**Cause.** The lobby has no lineage, and a call that gets no reply starts a comparison of orders.

**Fix.** A reply with orders names its lineage's root, and a holder with another root takes nothing from it. A peer that rejoins takes the other side's key, and leaves behind the expulsions that would end an invite there.

**Cost.** A holder whose key differs from the other side's is no longer turned away with an exit, and has only a warning in its log. A closing does not come along with `--rejoin`. Orders still cross through peers of version 0.5.0, and between two pasts of one root, as after a restore of folders.

**Tests.** `PartedLineages.*`.
