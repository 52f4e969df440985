# A newcomer carried a lone side's closing to the live network

**Found by** the tester of the orders, a model. The lone side turned it away, and it joined the live one, where 5 of 9 holders then exited.

**Cause.** Its folder kept the lone side's orders. It had no lineage yet, and a peer that names none was heeded.

**Fix.** The file `orders` names the lineage that they came from, and the peer tells that one. If it joins another, it drops them.

**Test.** `PartedLineages.ANewcomerThatOneSideTurnedAwayBringsNothingToTheOther`.
