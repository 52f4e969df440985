# A removal by name left the texts if two images took turns under the name

**Found by** a tester of the fixes, a model. It was a gap in [an earlier fix](replacement-keeps-removed-texts.md).

**How it showed.** One client replaced a name three times a second, with two images in turn. A distant client's removal of the name was answered 200, and the title lived on in 3 or 4 of 30 tries.

**Cause.** From its third look on, a removal passed over every image that it had removed already. By then the first image had taken the texts back from the second.

**Fix.** When a look shows only such images, the removal reads the records of all that it has removed. It ends if one is listed and none has an inherited text.
Otherwise it removes them all at once, and looks again.

**Rejected.** Going on until a look shows nothing would never end beside such a client. Removing only what a look shows may never catch up, since the texts move on before the tombstone arrives.

**What is left,** by reading only. The reads are not one snapshot. A text could still escape if the name has a second listing without inherited texts just then, or if a replacement takes it
to an image that the removal has not seen while that second listing is being ended.

**Cost.** None unless an image returns twice during the removal. Then it is one read of each record for each further look. Images that keep handing on a text which was set after the removal began lose it too,
as a write that overlaps a removal may.

**Tests.** `test_a_removal_by_name_ends_the_texts_of_images_that_take_turns` and `Replacements.ImagesThatTakeTurnsKeepNoRemovedTextAndLetTheRemovalEnd`. The second failed without the fix. The mutation is `removal-spares-inherited-texts`.

**Outcome.** The removal no longer concludes anything from several live records. [One of them proves](../judging-tombstones.md) that the name was empty.
