# A removal loses to a listing from a fast calendar that its side never saw

**Open.**

**Found by** a model, in [the model of merging](../merging-records.md).

**How it shows.** A peer whose date is an hour ahead publishes an image. A `recover` loses both its record and its catalogue entry, and the image is removed within that hour. A hand-in or a restore then brings it back.

**Cause.** The removal has nothing to raise its stamp above.

**Why no merge can end it.** Take a second run with right calendars, in which the other side publishes the image an hour later, after the removal. That publish must stand.
Both runs give the merge the same two statements, with the same stamps, eras and lineages. So any rule is wrong in one of them.

| what could tell them apart | why not, by argument |
| --- | --- |
| Distrust a stamp from the merging holder's future | A holder with a slow date would then delete acknowledged listings. It also helps only within that hour. |
| Let a removal that found nothing beat all of an earlier era | It deletes the second run's publish. |
| Stamp by the median of several peers' calendars | It would outvote one wrong date, but peers exchange none today, and those of one machine share theirs. |

**Test.** `Forks.ARemovalEndsAListingFromAFastCalendarThatItNeverSaw` is expected to fail.
