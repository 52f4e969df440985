# The catalogue listed an image that a removal by id had ended

**Found by** the tester of records, a model. The last release has it too.

**How it showed.** A removal without a name overlapped the image's first publish. After both answers the image was 404, but stayed in the catalogue for 1 to 3 s, in 22 of 30 races.

**Cause.** The removal took out of the catalogue only the listings that it had read before its tombstone. A listing with a lower version could arrive after that read, either before or after the tombstone.

**Fix.** For one that comes before, the removal reads the ended listings after its tombstone. For one that comes after, the first holder tells the publisher, which sends it again as it is and enters it in the catalogue as removed.

**A first attempt** had that publisher take a new version, and so count as the later write. Two tests objected, rightly: a delayed publish would undo an acknowledged removal more often than it must.

**The fix caused a worse bug,** found by a tester of the fixes, a model, in 5 of 5 aimed runs. The first holder objected with a tombstone that only it had, and died. The listing was then live, but removed in the catalogue for good,
so a removal by name was 404 and a replacement left two images. The publisher now signs that same tombstone and sends it with the listing, so both are saved before the catalogue relies on them.
Its test is `test_the_catalogue_has_a_listing_whose_removal_died_with_the_first_holder`, which the lead saw fail without this.

**That in turn made a valid publish get 403,** as the next tester, a model, showed in 7 of 16 aimed races. After a second removal and an edit, the first holder objects to the old tombstone, and the publisher knew no such objection.
It now takes a new version. `test_a_publish_that_two_removals_overtake_is_not_forbidden` failed for the tester before.

**On lossy lines it remained.** With 10% loss between the peers, the same tester still saw the first bug in 7 of 1,500 races, for under 2 s each. Its guess was right: the removal's second read could go to a holder that had yet to get the listing,
which the first holder had accepted before the tombstone. That read now asks every holder.
`RemovalOfALateListing.TakesItOutOfTheCatalogue` failed without this. `test_the_catalogue_agrees_with_get_on_lossy_lines` failed in the one run without it, and passed both with it, 3,000 races in all.

**That made removals by id `busy` beside a broken path,** if `deadline_ms` was under 1500, as the tester of the fixes, a model, showed. The read used up the deadline on the silent holder. It now waits for half of the time that is left at most.
The test is `test_a_hurried_removal_by_id_passes_beside_a_broken_path`.

**What remains.** If the silent holder is the first, a listing that only it has is still missed. `RemovalOfALateListing.WouldDoSoIfTheFirstHoldersAnswerIsLate` is expected to fail. A whole fix would have the first holder name the ended listings
in its answer to the tombstone, which does take detours. That changes the protocol of writes, and was not tried.

**Cost.** One more read, of every holder, for a removal without a name. It waits up to 1.5 s for a silent holder, each time, for as long as the path to it is broken. And a second sending of the record for a publish that such a removal overtakes. The objection `t` and one field are new.

**Tests.** `tests/system/test_racing_removals.py`, which failed for the tester before the fix, and `RemovalRaces.TheCatalogueAgreesWithTheRecordOnceAPublishAndARemovalByIdAreAnswered`, which failed without it.
The mutations are `listing-slips-under-a-removal` and `removal-reads-one-holder`. The late records that `RemovalRaces` delivers by hand now carry the new field, so that they are still stored.

**Outcome.** Fixed: the tombstone [names what its writer has read](../judging-tombstones.md), and the first holder hands over the rest. The read of every holder is gone, with its wait. The test is now `RemovalOfALateListing.DoesSoIfTheFirstHoldersAnswerIsLate`, and the mutation `removal-guesses-names`.
