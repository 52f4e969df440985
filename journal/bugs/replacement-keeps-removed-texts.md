# A replacement kept the texts of a name that was removed meanwhile

**Found by** a fixer, a model, by reading, and then shown in a simulated world.

**How it showed.** A removal by name and a replacement overlapped, and both succeeded. The new image stayed, with the old one's title. Neither order of the two ends so.

**Cause.** The removal looked for the name's images before the replacement's intent was saved, and the replacement read the old listing before its tombstone was.

**Fix.** The removal looks again after its tombstones, until it finds no new image. A replacement that read a live listing has saved its intent by then.

**A first attempt** went on for as long as any version was new, and so never ended beside a client that kept publishing one image. An image is now removed a third time only [while images hand on texts](removed-texts-survive-between-two-images.md), or a listing is on the move.

**Cost.** Two more reads of the catalogue for each removal by name. Beside an endless stream of new images under that name, it can be `busy`.

**A related lead is no bug.** If a replacement was answered `busy`, and its new listing is then removed by id, the old image may stay. That is the order in which the replacement
never took effect, which `busy` allows. Ending the old image too would cost both pictures to a user who is backing out. A removal by name ends both.

**Test.** `Replacements.OneThatOverlapsARemovalOfItsNameKeepsNoRemovedText`. The mutation is `removal-looks-once`.
