# A removed title survived beside two clients that replace and edit

**Found by** the tester who checked records, a model. It was a gap in [an earlier fix](removed-texts-survive-between-two-images.md).

**How it showed.** Two clients replaced a name with two images in turn, and edited the URL after each. A distant removal of the name was answered 200, and the title lived on in 6 and 9 of 320 tries.

**Cause.** The removal took a text without the mark `inherited` for one that a later write had given. But that mark means taken from the listings that this one replaces. It is dropped when the
same image replaces others again and keeps its own text.

**Fix.** A second mark, `never_given`, stays until a write gives the text. The removal goes by that.

**Rejected.** Keeping `inherited` instead, which passed the tester's script. An edit that outlives a replacement could then override a text that the heir had not taken from that listing.

At first the mark was also set for empty texts, which added 3 bytes to every listing. That alone [drew the figure of `TwelvePeers.TenTimesWhatTheLinesCarry` anew](batches-of-searches-turn-publishes-away.md), and it failed with 75%.
A plain publish now sends what it did before. The row is no steadier for that.

**Cost.** A new field in `Statement`, `Objection` and `OwnState`; a stored listing without it counts all its texts as given. A removal that cannot catch the texts is now [`busy`](removal-by-name-never-ends.md).
Of 300 simulated ones from 150 ms away, beside two such clients that never pause, 163 were acknowledged before, and 41 of those left the title. Now 96 are, and none does.

**Test.** `Replacements.TwoClientsThatReplaceAndEditKeepNoRemovedText`, which we saw fail without the fix. The reads are still not one snapshot, which showed in none of these runs.

**Outcome.** `never_given` has made way for [a proof from one record](../judging-tombstones.md).
