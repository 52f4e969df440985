# Of the sweeps that shared a pass, only the first ran (fixed)

**Found by** `mosaic-simulate --wide fork --peers 12`, as stray postings in about one seed of ten. On a later build it was 1 of 40, seed 10.

**How it showed.** Twelve postings of seven images lay under words to which their filings did not lead. Their records had been lost in a `recover` and handed in again, with a new filing.

**Wrong guesses.** That a handover had carried them past the sweep, and that the handed-in record had made the sweep spare them. A trace showed that one rebuilt range had never swept those words.

**Cause.** A first holder takes the sweeps of several small ranges in one pass, and gave the pass's words to the first alone. The others reported that they were done.
Ranges of a 16th of the ring go one at a time, so the tests' seven peers never met it. Among 24 peers, 14 or 15 of 53 sweeps ran. A large network would have skipped nearly all, and left the lost records' postings to the spot checks.

**Fix.** Every sweep of a pass gets the words.

**Test.** `AfterSmallRecovery.RangesThatAskTogetherAreEachSwept`.
