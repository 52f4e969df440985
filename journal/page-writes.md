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
| Read the versions after the confirmation, and compare them before each upload | Built, and wrong twice. It missed a change made before a long batch had been read, and one made during the upload. |
| Compare the listing's stamp with the time of the confirmation | It would rest on calendars. |
| Let the user confirm only once all are read | 500 names over a long line take minutes, though most need no version. |
| Send the versions that were read *before* the confirmation, as `seen=` | **Chosen.** |

We had ruled out a precondition, since the page learns a picture's id only from the publish. But it needs no id: it sends the versions of all the name's listings and endings.
The coordinator refuses to change or undo any other, and the first holder already refuses a write that amends a listing which is no longer the live one.

The page reads from the moment the files are chosen. A name that it has not read in time has an empty list, which is enough for a new picture, or one whose texts stay.
For the rest, the refusal gives the version, and one button sends them again with it. That costs a second upload. It is also the only way past a removal by id under a name that the picture never had, which no catalogue shows.

## Thumbnails

An image element fails alike for 404 and for `busy`, so the page asks again to learn which. It asks for one at a time: a browser has six connections to a peer,
and 60 cards that each wait 5 s for `busy` would hold them all.
