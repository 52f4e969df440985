# Once a range has had a new holder, its postings' tombstones never expire (open)

**Found by** the tester of replication, a model, on real peers. Half a day after all images were removed, one of four peers got an empty folder. After 75 hours every store still had all 24,000 tombstones.

**Cause.** A tombstone travels without its age. The newcomer's expire later than the others', and the comparison every six hours hands them to and fro as new ones.

**Begun, and not kept.** A routine comparison took a tombstone only where it deleted a posting. It was never run against the whole suite.

**Test.** `Tombstones.ThatDeleteNothingAreNotSpreadAgain` is expected to fail. It shows one such handing back, and does not wait for days.

## Without a new holder

The control of that script, in which no holder changes, failed in the last checks before 0.6.0. It had passed before, so we suspected the newest changes to the store, and ran it twelve times on each build.
That guess was wrong. With them and without them, 7 of the 12 runs had one or two of the four stores keep their tombstones after 66 hours. The script fails only if over half of all remain, which was 1 run before and 2 after.

We did not trace it. The days pass there as leaps of the clock, with nothing written in between, so a missed timer is likelier than the exchange above. It is open, and has no test.
