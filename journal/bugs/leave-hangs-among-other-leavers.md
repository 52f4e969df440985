# `leave` hung until its deadline when other peers left at the same time

**Found by** the tester of large networks, a model, who retired 48 of 96 peers at once.

**Cause.** A leaver waits until a majority of voters has the last configuration that it knows of each range. That is the one that dismissed it, and it heard of no later one.
Once four of those voters had left too, no majority could answer.

**Fix.** The reply to `learn` now carries any newer configuration, and the leaver also asks the route's holders. A range that has been confirmed is not asked about again.
The reply names its sender too, so a stranger at a voter's address no longer counts towards the majority.

**Cost.** The protocol changes: the reply to `learn` was empty, and is now a `LearnReply`. A leaver calls the route's holders as well as the voters, which was not measured.

**Test.** `LeavingTogether.EndsThoughTheVotersThatALeaverKnowsHaveLeftToo`.
I saw that fail with the fix taken out.
