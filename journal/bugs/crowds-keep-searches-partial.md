# Searches that meet a very large crowd stay `partial` (open)

**Known** from the designs of [room for listings](../room-for-listings.md) and [reading the crowd](../reading-the-crowd.md).

**Cause.** A search has bounds on the listings that it reads for one picture, and on the hits of one lookup. About 240 publishers with the longest texts pass the first, and over 1,530 copies passed the second. Since [the roll call](../calling-the-roll.md) that takes over 30,000.
The answer says so, but no repeat or deadline helps.

**Not tried.** Setting only `more_listings` for a crowd of publishers.

**Tests.** `CrowdedImages.LeaveAnswersComplete` is expected to fail.
