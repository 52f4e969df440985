# An expulsion or a closing at a cut-off peer shut out bystanders, with their data

**Found by** the tester of the members, a model, and the reviewer, also a model. It showed in five ways.

| order | result |
| --- | --- |
| `expel --invite`, submitted while the peer's line was down | 11 to 56 of 300 images lost |
| `steward close` at a peer that had missed eight joiners | 8 of 12 holders exited |
| `expel --now` of one guest at a cut-off peer | 5 to 8 of 10 holders exited |
| a closing that was signed while four members joined | all four exited |
| `steward close` while three holders paused for 2 s | a running client exited |

**Cause.** Whom an order keeps and whom a key spares came from whichever holders answered in 1.5 s. Silence passed for "no members there". Only the draft was checked, and against the peer's own routes.

**Fix.** A `Census` says how far the roll can be relied on: a holder with a lease vouches for each range, each holder is on the roll, and a registrar of each stretch answers. One function judges an order by it at the draft and at the submit.
The warden makes no first key for an order without `--now` until all holders are known.

**Cost.** Two more rounds of calls to every holder at the submit, and one more at the draft and at the cut. Each step takes 1.5 s if a holder is silent. While a range is stuck, an expulsion needs `--now`, and a closing `--drop-unknown` too.

**Tests.** `ACutOffPeerNeitherDraftsNorTakesAClosing`, `TwoPeersThatMissedTheNewHoldersDoNotClose`, `APeerThatIsCutOffWithTheOrderMakesNoKey`, `HoldersThatAnOrderInForceDoesNotKeepHandOverFirst` and `TheNetworkIsNotClosedWhileAllOfAMembersAreSilent`.
