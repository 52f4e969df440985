# `words --import` fills a healthy network

**Open.**

**Found by** the tester of the operator's tools, a model, on real peers.

**How it showed.** Four peers at 68% of `--max-disk`, with long lists, imported a seed. The command succeeded. After 90 s the handover was stuck, all peers were full, a range had three copies, and publishes were `busy`. It showed in 3 of 3 runs.

**Cause.** An import begins every offered plan at once, without the planner's check for room.

**Not yet tried.** Make that check for imported plans too.

**Test.** `test_an_import_leaves_room_in_stores_that_cannot_copy_their_list` is expected to fail.
