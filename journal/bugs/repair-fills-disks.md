# The repair after `recover` filled disks, and held up the catalogue

**Found by** the tester of that repair, a model. It came with [the repair](revived-images-cannot-be-removed-by-name.md), and was in no release.

**How it showed.** Three of four peers at about 70% of `--max-disk` died, and three joined after `recover`. The stores grew to about 80%, and the health was `unavailable` for lack of room, once for 65 s. No publish of the tester's was refused.
With 4,000 images and a distant peer, part of the catalogue's repair was also late, once by over 150 s.

**Cause,** by reading. The repair wrote every posting again at a new version, and the old copies stay until a merge. A range that a peer took over meanwhile had its catalogue repaired only after all that peer's postings.

**An attempt that proved nothing.** Each peer paused while its own store was over half full. A stricter form of the tester's script, which polls four times a second from the join on, still saw a lack of room in 4 of 5 runs. So the steps were taken out.
Only then was the control run: on a loaded machine that form also fails without any repair (3 of 3 runs at a2ceed9), and without these steps (3 of 4). So stores also swell for another reason, which is unknown, and the repair's share rests on the tester's two pairs of runs.

**What was done.** The steps that saved and erased postings are gone. A sync [puts back lost postings](sync-after-recover-says-unchanged.md), as it did before them.

**Cost.** [A lost record's postings](postings-outlive-a-lost-record.md) stay on disk again. An image whose postings were lost is missed until it is synced or published again.

**Test.** None. The stricter script cannot tell the programs apart.
