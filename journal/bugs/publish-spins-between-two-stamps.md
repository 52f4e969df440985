# A publish that raced with two removals spun until its deadline

**Found by** the tester of the record, a model. One remover's calendar was a second ahead. In 6 of 8 timed races the publish sent its record again and again, and was `busy` after 10 s.

**Cause.** A tombstone of all names arrived after a later one of one name, with a higher stamp, and nothing compared the two. A listing between them had to outrank the first, and could not outrank the second.

**Fix.** A tombstone of all names may not outrank a later named one. And a publish takes a new version once it has heard both objections, since holders of 0.5.0 still store such pairs.

**Cost.** A removal without a name reads the publisher's entries of that image once more.

**Test.** `Ranks.ARemovalOfAllNamesMayNotOutrankALaterOneOfOneName` and `.AListingThatNoStampFitsTakesANewVersion` failed before.
