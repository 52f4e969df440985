# New notes seemed old once a recovery had lost the run number

**Found by** the tester of the clients, a model. After such a recovery, version 0.5.0's `--delete` ended titled listings whose rescans had no title.
That doubt no longer compares runs, but others do: a deleted scan came back although its later rescan had been removed.

**Cause.** A missing number counted as 0.

**Fix.** If it is missing, it is the highest of all notes.

**Cost.** A publisher's first sync reads its notes, of which there are none.

**Test.** `test_a_removal_counts_as_later_than_a_deletion_though_the_run_number_was_lost`.
