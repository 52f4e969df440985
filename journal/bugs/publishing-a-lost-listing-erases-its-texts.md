# Publishing or replacing a `lost` listing erased its texts and its withdrawal

**Found by** the tester of recovery, a model. After `recover`, the catalogue still had them. A publish without texts overwrote that last copy, in 3 of 3 runs.

**Cause.** Writes took what they keep from the record alone.

**Fix.** In a rebuilt range, a write to a listing without a version of this era reads its catalogue entry, and starts from that if it is ahead of the record. A replacement has read the name's entries anyway, and does the same with those.

A restore into a new network leaves such entries too, and no era shows it. Reading the entry for every new listing would add a confirmed read to most publishes. So the intent asks instead: a second one, of version 1, is refused if the entry has no record. Holders of 0.5.0 let it lose to the first.

A listing without a name has no intent, and at first still lost its texts. The restore now [seals its slot](../reminding-lost-records.md) in the record, and the reply to the publish's probe says so.
That is a receipt, since a coordinator of 0.5.0 would meet a refusal for ever. `LostTexts.AreKeptAlsoForAListingWithoutAName` tests it.

**Cost.** In a range that was ever rebuilt, one confirmed read for each new listing. Elsewhere, one more empty entry in the intent's message.

**Test.** `AfterRecovery.ALostListingKeepsItsTextsAndWithdrawalWhenItIsPublishedAgainOrReplaced` and `LostTexts.AreKeptWhenTheImageIsPublishedInTheNewNetwork` failed before.
