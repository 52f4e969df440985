# A modified guest who may publish can delete others' postings

**Open.** Known since guests were added. An image without its postings is found only by its exact bytes.

**Cause.** Postings are unsigned, and a word's holder does not have the image's record. It takes any posting with a higher version.

**What does not help.** Refusing guests' tombstones is easy, since an unmodified guest writes them only for leftovers that its searches meet. But the test shows that a guest can as well overwrite
the posting with another code. Refusing that needs a lookup for each posting of every publish, since writes through hubs and relays do not say whose they are. A guest could then still write first, at the highest version.

**What would.** The record's first holder vouches for the image's codes and version, under a key that guests lack, and each posting carries that. Old guests send no such proof, so it needs a new level.

**Test.** `Guests.TheyCannotDeleteAnothersPosting`, which is expected to fail.
