# Two images that shared 64 bits of their id destroyed each other's postings

**Found by** reading, when [records were designed](../records-and-clean-up.md). The tester of the core, a model, found such a pair in minutes and showed it on real peers: one image was hidden
from searches by a copy, and removing one deleted the other's postings.

**Cause.** A posting names its image by the key alone.

**Fix.** A key belongs to one image at a time. The first holder refuses a second with the cause, or with `busy` while the first has yet to be cleaned up. Where two are stored already,
both can still be edited, and the clean-up of one writes the other's postings again.

**Rejected.** A longer name in every posting would serve both images. It would change the store's format and grow every posting, for a chance of 0.4% that a network of 400 million images has one such pair.

**Cost.** That one image cannot be published unchanged. Of a pair that is stored already, searches by a copy find only one until the other is removed.

**Tests.** `SharedKey.*`, which both failed before. The tester's script wanted both publishes to succeed. It now accepts that refusal, if the second image is then not published.
