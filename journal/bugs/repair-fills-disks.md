# The repair after `recover` fills disks, and holds up the catalogue

**Found by** the tester of that repair, a model. It came with [the repair](revived-images-cannot-be-removed-by-name.md), and was in no earlier release.

**How it showed.** Three of four peers at about 70% of `--max-disk` died, and three joined after `recover`. The stores grew to about 80%, and the health was `unavailable` for lack of room, once for 65 s. No publish of the tester's was refused, and nothing was lost.
With 4,000 images and a distant peer, part of the catalogue's repair was also late, once by over 150 s, when the tester stopped waiting. That was the step that struck lost listings, which [is gone](repair-erases-the-last-copy-of-texts.md).

**Cause,** by reading. The repair writes every posting again at a new version, and the old copies stay until a merge. A range that a peer takes over meanwhile has its catalogue repaired only after all that peer's postings, at ten images a second at most.
So a live image whose entry was lost can stay unlisted for that long, which has not been seen.

**An attempt that proved nothing.** Each peer paused while its own store was over half full. A stricter form of the tester's script, which polls four times a second from the join on, still saw a lack of room in 4 of 5 runs.

**A removal that was undone.** The steps that save and erase postings were then taken out, which left lost postings to [a sync](sync-after-recover-says-unchanged.md).
Only then was the control run: on a loaded machine that form also fails without any repair (3 of 3 runs at a2ceed9), and without these steps (3 of 4). So stores also swell for another reason, which is unknown, and the repair's share rests on the tester's two pairs of runs.

The steps were put back unchanged, since the old bug is worse. Without them, complete searches miss live images after a `recover` and nothing says so.
In [one such case](old-lone-copy-is-erased-before-its-fill.md) they missed up to 15 of 80 before the repair could run, and none within 20 s once it could. [A lost record's postings](postings-outlive-a-lost-record.md) also stayed on disk for good.

**Not tried.** The tester suggested a loop of its own for the catalogue's step, like that for names.

**Test.** `test_stores_at_two_thirds_of_their_limit_keep_room_after_recover` is the tester's script with an assertion. It is expected to fail, and did in 3 of 5 runs. It cannot tell the two causes of swelling apart. The catalogue's delay has no test.

**Outcome.** Fixed. The [new repair](../mending.md) sends only what a word lacks, and catalogues have their own loop. The test still failed, and a trace of the stores showed the other cause.
The three empty newcomers lowered the mean store, and so the limit on a word's length. Two of the eight words split, and their copies took the stores from 21.5 to 26.9 MiB, where 24 count as full.
A peer now takes its own store for the mean while one of its ranges has under three copies. The stores then stayed below 22.3 MiB, and none of the 124,800 postings was sent again.
`AfterRecovery.ARangeThatTakesNoPostingsHoldsUpNeitherAnotherNorItsCatalogues` covers the catalogue.

## A fill that outruns its disk

The test then failed once in a whole check, on crowded cores.

**A wrong guess.** The logs seemed to show 300 epochs within seconds. But `recover` gives each range a random first epoch.
What they did show was four epochs of one range in 70 ms, each with one newcomer left out.

**Causes,** from the stores' own counts.

1. Each pull synced after every 4 MB of its own. The 16 ranges had 1.3 MB each, so none ever waited for the store, whose logs grew while its checkpoints starved. What is still in a log counts 2.25 times.
2. "No room" went by the files alone, and "refuses" by the files and the logs' copies to come. So a newcomer could refuse a page, resign, and still offer room. That this made the four epochs is by reading.
3. After a fill, merges hold up to 4 MB twice for some 30 ms. One look at such a moment marked the peer as full for 5 s.

**Fix.** All pulls share one count, and wait for their sync after a 16th of the room, or 4 MB. A store that refuses offers no room. While it checkpoints or merges, only its entries count against the 75%.

| networks on three cores, asked twice a second | 10, no other load | 8 or 9 beside 5 or 6 busy loops | 3 beside 14 |
| --- | --- | --- | --- |
| before | 1 of 10 failed | 3 of 8 | 2 of 3 |
| the first two, and logs and unfinished files left out of the count | | 1 of 25 | 1 of 3 |
| all three | | 0 of 18 | 0 of 6 |

The second row missed the dead parts of shared files, which wait for the next merge.

**Not taken.** Counting only the entries at all times. A store with many removals keeps up to a third of dead bytes, and would refuse writes before it had moved a range.

**Test.** `FullPeer.AFillThatFitsDoesNotOutrunASlowDisk` fails without the pause in the pulls.
