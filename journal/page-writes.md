# The page sends only what the user has just confirmed

**Problem.** A tester, a model, lost work in two ways with two tabs on five real peers. A title whose save had failed, and which was then cancelled and dismissed, went out
with a later edit of the rights. And "Retry" put back a title, or a picture, that the other tab had corrected or removed.

Both came from earlier fixes. [One](bugs/page-says-saved-of-a-text-that-is-not.md) made the page remember unconfirmed texts, and [the other](bugs/page-retry-undoes-an-edit.md)
made it remember its own edits. A page's memory knows nothing of other tabs, so both memories are deleted.

## Edits

A dialog starts from the list, and sends the fields that were changed in it. A failed field is sent again only from the same dialog, where the user sees it.
The typed text is not lost: "Edit again" beside the failure brings it back. Clearing the memory at "Dismiss" would have fixed the report, but not the user who only cancels.

## Files that are sent late

| option | verdict |
| --- | --- |
| Tell other tabs, by a `BroadcastChannel` | It misses other browsers, the commands and Python. |
| A retry never sends texts to an existing listing | It needs no state. But "Continue" in a batch that retitles 500 pictures would then retitle none. |
| Compare the texts with those at the confirmation | A title that the lost try changed, and that somebody changed back, looks untouched. |
| Compare the listings' versions | **Chosen.** If they differ, the listing keeps its texts, and the report says so. |
| A precondition on the publish | It would also cover the time of the upload. But the page learns a picture's id only from the publish, and a write that overlaps another may come second anyway. |

It holds for a file that merely waits in a long batch too. That costs two reads of the catalogue for each file, and two more for each listing of its name.

A listing that came and went during a pause leaves nothing to compare. So "Retry" and "Continue" always send `unless_removed`. Someone who publishes a removed picture anew,
and needs a retry, must choose the file again. The report says so.

## Thumbnails

An image element fails alike for 404 and for `busy`, so the page asks again to learn which. It asks for one at a time: a browser has six connections to a peer,
and 60 cards that each wait 5 s for `busy` would hold them all.
