# A publish was acknowledged although its postings had lost to a recovery's tombstones

**Found by** the simulator, in wide seeds 3103736 and 3103855, two of 1,418: "posting 0 was acknowledged with 0 copies".

**A wrong guess.** Both histories end in a republish after overlapping publishes and removals of unknown outcome, so we suspected the clean-up's fence.
Those writes were only `busy` because their peers were cut off. A log of each entry that the stores merged showed the cause in 3103736:

| second | event |
| --- | --- |
| 130.8 | The image is published in epoch 24. Then its record's four holders are cut off. |
| 151.8 | `recover` rebuilds their range without them, in the next era. |
| 154.1 | The repair puts tombstones, at the eve of that era, over the postings of the lost record. |
| 173.7 | The overruled holders save the record of another publish, in epoch 25. |
| 175.5 | The partition heals. The postings arrive and lose, and the word's holders answer "saved". |

**Cause.** "Saved" means that the holders have this entry or a higher one. That suffices while a higher tombstone proves a later removal, and across a fork it does not.
Until the hand-in had finished the image again, only its record could find it.

| option | why not |
| --- | --- |
| Excuse it in the checker, since the hand-in mends it. | The word's holder knows that it stored nothing, so the false answer can be avoided. |
| The coordinator looks at the record's route before it acknowledges. | It was cut off too, and its postings travel ahead of any news. |
| It reads its postings back. | Twice the datagrams for every publish. |
| Refuse every posting that loses to a tombstone. | Handovers carry such postings rightly, and a publish that a removal overtakes would be `busy`. |
| **The word's first holder refuses a foreground posting that it knows to be overruled.** | Chosen. No message or field is added. |

**Fix.** It knows in two ways. The record's route has a later era, which also covers a tombstone that has yet to arrive from the sweep or through a handover.
Or it stores a tombstone of a later epoch, which also covers a late route, and two recoveries that reach one era. The publish is then `busy` at once.

**Cost.** One more lookup of the route and of the posting at the first holder, which was not measured. A publish is now `busy` if a new epoch, a removal and its clean-up all overtake its postings.

**Not covered.** Postings that a word saved before it could know of the recovery are still swept, until the [hand-in](../hand-ins.md) brings them back. So are those of every earlier publish to those holders.

**Tests.** `overruled_publishes_test.cpp` gives the same violation without the guard, and catches both mutations of `overruled_publishes.toml`.
With the guard alone, both seeds keep their traces up to that answer, which is now `busy`, and pass.
