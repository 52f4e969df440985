# The repair after `recover` filled disks, and held up the catalogue

**Found by** the tester of that repair, a model. It came with [the repair](revived-images-cannot-be-removed-by-name.md), and was in no release.

**How it showed.** Three of four peers at about 70% of `--max-disk` died, and three joined after `recover`. The stores grew to about 80%, and the health was `unavailable` for lack of room, once for 65 s. No publish of the tester's was refused.
With 4,000 images and a distant peer, part of the catalogue's repair was also late, once by over 150 s.

**Cause,** by reading. The repair wrote every posting again at a new version, and the old copies stay until a merge. A range that a peer took over meanwhile had its catalogue repaired only after all that peer's postings.

**A failed attempt.** Each peer paused while its own store was over half full. The health still named a lack of room in 4 of 5 runs. A newcomer is probably a first holder while its store is nearly empty.

**Fix.** The steps that saved and erased postings are gone. A sync [puts back lost postings](sync-after-recover-says-unchanged.md), as it did before them.

**Cost.** [A lost record's postings](postings-outlive-a-lost-record.md) stay on disk again. An image whose postings were lost is missed until it is synced or published again.

**Test.** None of its own, since the code is gone.
