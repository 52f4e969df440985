# A sync that moved a listing brought back a text that had just been cleared

**Found by** the tester of the clients, a model, on real peers. 0.5.0 has it too.

**How it showed.** A title was cleared while a sync was fetching its URLs, which had been signed anew. The listing got its new name with the old title, and the exit code was 0.

**Cause.** A move carries the texts that were read when the sync began. The old listing was read again just before, but only for a removal. Its ending then failed on its version, and the next plan ended it all the same, since an empty text is none to lose.

**Fix.** That second read also compares the texts, and the sync plans anew if they differ. Other edits in that time now move along too, where they raised a doubt.
We compare texts and not versions, since the sync does not learn the versions of its own writes. A listing that the network has lost is left out, since its record may differ from the catalogue for good.

**Cost.** No further request, unless a text has changed.

**Later.** The new names are all listed before the old ones end, and a text that was cleared under the old name in that time stayed under the new one. Nothing in the network tells that from a text which the new name was given meanwhile.
So the sync now remembers what it has copied. If the ending fails on its version, it clears under the new name what has been cleared under the old.

**Still open.** A sync that breaks off between the two forgets that, and the next one keeps the text.

**Test.** `test_an_edit_that_overtakes_a_move_stands`. Its three cases failed before.
`test_an_edit_that_the_pictures_other_file_lacks_keeps_its_listing` required the doubt for such an early edit. It now edits after the new name is listed, and asserts the same.
