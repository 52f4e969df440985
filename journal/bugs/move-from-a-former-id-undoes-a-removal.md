# Moving a listing from its former id undid a racing removal

Heeding former ids over HTTP caused it, so no release has it.

**Found by** the tester of the record, a model, on real peers.

**How it showed.** A PSD was listed under its id of 0.5.0. A publish with `unless_removed=true` at a peer 100 ms away raced with a removal of the name. At 8 of 20 offsets both answered 200 and the name stayed listed, without its title and with its withdrawn thumbnail.

**Cause.** The route read the former listing once, before the replacement had saved its intent. A removal in between found no intent, and the replacement checked `unless_removed` only against the present id.

**Fix.** After its intent is saved and it has read what it takes over, the replacement reads the former ids again, and then the present one. If none is listed, it answers 404. A later removal of the name finds the intent.

It is not enough to see that `read_legacy` found nothing live: a rival may have moved the listing meanwhile, and the 404 would be false. A rival saves the new listing before it ends the old, so the present id is read last.

**Still open.** A removal by the former id looks for no intent. A tester of this fix, a model, had it answer `removed: 1` beside a move that answered 200, at 3 of 24 offsets (10 before the fix). The picture stays listed, as it would if the removal had come just after the move. Remove it by name. `test_nor_a_removal_by_the_former_id` expects that failure.

**Test.** `test_a_move_undoes_no_removal_that_races_with_it`, and `test_racing_moves_all_succeed` against that false 404.

**Cost.** One more read for a publish that moves a listing. Other publishes have none.
