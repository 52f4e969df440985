# A modified guest who may publish could delete others' postings

Known since guests were added. An image without its postings is found only by its exact bytes.

**Cause.** Postings are unsigned, and a word's holder does not have the image's record. It took any posting with a higher version.
Reading for the fix, a model found more of the kind. A guest could overwrite a record's body, summary and thumbnails, or write a fence, which ends every listing of the image.

| option | verdict |
| --- | --- |
| refuse guests' tombstones | A guest can as well overwrite the posting with another code |
| refuse to change a stored posting's code | A lookup for each posting of every publish, and the guest can still write first |
| the record's holder vouches for each posting, under a key that guests lack | Every posting grows, and every change of the traffic key voids those under way |
| a holder of the record saves the postings from the stored body | Chosen. The guest sends 24 bytes in place of its postings |

**Fix.** From level 2 on, holders take no posting from a guest. At any level they refuse it the entries that only holders write, and a guard keeps the codes, keypoints, size and thumbnails under another's listing.
That guard runs last, so an unmodified guest still meets the objections that it can answer. A restore no longer changes a listed image's codes.

The old check also took a publish's trial of a range for a plan of a word, and dropped it. Those now pass.

**Cost.** One more round trip in a guest's publish, and the holder sends the postings. A guest's searches no longer delete the leftovers that they meet. Holders' publishes are as before.

## Open

- **A first publisher's word stands.** The id is a hash of the descriptors alone, and no holder has the picture, so nothing tells true keypoints from false ones. A posting has room for one.
  Letting the later publisher win would let a guest spoil any image, and not only one that it lists first. The cure is an id that covers the keypoints, which would change every id. The filing is as unchecked.
  False codes are overwritten by a holder's publish, but a guest's is refused.
- **Catalogues are unguarded.** Their entries travel through hubs, carry another range's version, and are empty for some removals. So a guest can drop a listing from another's catalogue, though searches still find it.
  Not tried: have the record's holder write those too. Removals, intents and restores would all have to change.

**Tests.** `GuestWrites.*`. The last two there are expected to fail.
