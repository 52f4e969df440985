# Once a range has had a new holder, its postings' tombstones never expire (open)

**Found by** the tester of replication, a model, on real peers. Half a day after all images were removed, one of four peers got an empty folder. After 75 hours every store still had all 24,000 tombstones.

**Cause.** A tombstone travels without its age. The newcomer's expire later than the others', and the comparison every six hours hands them to and fro as new ones.

**Begun, and not kept.** A routine comparison took a tombstone only where it deleted a posting. It was never run against the whole suite.

**Test.** `Tombstones.ThatDeleteNothingAreNotSpreadAgain` is expected to fail. It shows one such handing back, and does not wait for days.
