# An empty folder that the previous version had started stopped the upgraded network

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Of five stopped peers of 9d7d5af, one was emptied and started alone on that version. After the upgrade all five ran, and stayed `unavailable`.

**Cause.** [Only a new folder](swapped-addresses-and-one-old-disk-lose-data.md) answers for the member that had its address. That version noted no address with the id, so each of its folders counted as established, even one that never had a seat.

**Fix.** A folder whose only note is its id has never been part of a network's voting, and is new at the address where it starts.

**Cost.** Such a folder counts as an empty disk if it starts at the address of a member that is merely late, as any new one does. No format or protocol changes.

**Test.** `Crashes.AFolderThatAnEarlierVersionOnlyGaveAnIdAnswersForTheSeatAtItsAddress` failed without the fix. The tester's script needs the previous version's program, so it is not among the tests.
