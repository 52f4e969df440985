# `backup --mine` still lacked pictures that were renamed while it ran

**Found by** the tester of the fixes to writes, a model.

**How it showed.** A folder of 40 pictures was renamed and synced during the backup. After a restore into a new network, 6 to 8 had no listing. All commands exited with 0.

**Cause.** The new name's shard was read before the rename, and the old one's after it. [The first fix](backup-lacks-a-name-that-is-being-replaced.md) led from an ended listing to only the latest name,
and only once that was marked done, which takes up to 2 s. Its test waited for the marks.

**Fix.** An ended listing comes with a lead to each of the publisher's live listings of the image, done or not. The command reads every name of which it lacks that version.

A lead is an empty entry that a merge ignores. Two options were dropped unmeasured. Catalogue entries, as before, would restore a publish that was under way as `lost`,
and a publisher's full room of about 1,900 would not fit a message. Sending the live listings with their records would repeat the body for every pair of names.

**Cost.** An empty entry in the file for each pair of an ended and a live name of one image. Holders that run 0.5.0 give no leads, and its command follows none.

**Test.** `IntoANewNetwork.ComesEveryNameOfAnImageThatWasRenamedAMomentAgo` restored 0 of 4 listings without the fix.
