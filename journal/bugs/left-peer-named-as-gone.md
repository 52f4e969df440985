# A former id was named as gone once its successor left or died

**Found by** the testers of the operator's tools and of the record, both models. A peer had come back on an empty folder. When it later left, its address was named as gone for a week. When it died instead, the address was named twice.

**Cause.** The id of the lost disk stays listed as gone, and was excused only while a live peer had its address.

**Fix.** Only the last peer at an address counts, be it alive, gone or left. That now holds at every size of network, and takes one more pass over the directory for each count that finds a lost peer.

**Rejected.** Excusing an id whenever a peer has left from its address. That would hide the death of a newcomer that took over a leaver's address.

**Cost.** That pass over the directory, whose time was not measured. No format or protocol changes.

**Test.** `CopyCounter.OnlyTheLastPeerAtAnAddressCanBeLost`, which fails without the fix.
