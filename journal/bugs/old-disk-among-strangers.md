# An old disk that knew none of the present peers kept a small network from restarting

**Found by** a fixer, a model, as `mosaic-simulate --seed 77 --wide`. Five voters restarted, one on a disk from the founding. Its fellows of that time had since died or been wiped. Nothing became ready.

**Cause.** All five must vote after a restart of all. The old disk takes an unconfirmed lineage only from a peer that it works with, since strangers may be latecomers that a restore has missed.

**Not fixed**, and no fix was tried. `Restore.LatecomersThatStartFirstChangeNothing` requires a restored folder to turn four such strangers away, and the old disk cannot tell the two cases apart.

**The way out** is `recover` at a peer with the later past, [which the old disk then follows](recover-at-a-latecomer-gives-up-old-disks.md).

**Cost.** None, since nothing was changed.

**Tests.** `Lineages.AnOldDiskThatKnowsNone…` has the stop as an expected failure, and checks that the way out loses nothing.

**Outcome: fixed.** Wide seed 3103036 met it again, one in 1,418: four voters, one wiped and one on a disk from the founding. We had been wrong that the two cases look the same.
They do to the old disk alone, but the strangers can count. After a restore they lack every restored voter, and within the guarantees they lack at most two.
So a survey of the range of key 0 that lacks one or two voters names them in the lineage's statement, and a named peer follows. A lone voter names nobody.

| option | result |
| --- | --- |
| Follow any called stranger whose lineage is upheld. | Not tried: it is the mutation `unconfirmed-strangers-are-followed`. |
| Name however many voters are missing. | Three cases of `Latecomers/Restore*` fail. |
| **Name at most two.** | Chosen. They pass unchanged. |

It costs up to 25 bytes in a statement. If all folders are put back from copies, and only two of them vote for key 0 in the later past, that past now wins while its other voters run. The manual says not to restore so.
With seven voters, two old disks that know no present peer and a third voter that stays off still need `recover`, or that voter: the strangers then lack three, as after a restore.

`Peers/OldDisksAmongStrangers.*` replaces the expected failure. All four cases fail without the rule.
The longer statement redraws every seed. With the new fields sent only once two voters were awaited, 3103036 kept its trace to 396.8 s, which includes both bad disks, and passed.
