# A removed file returns if it is both changed and moved

It stayed open in part until the outcome below. It was known since [the first fix](moved-file-comes-back.md), which said that nothing could tell.

**Cause.** A removal is known by the image's id, and its rescan by its path. This file has neither.

**Fix, for what can be known.** The cache also knows a file by its inode and time of birth, and by those of its folder together with its own name. So a file that
was overwritten and moved is known, and so is a new file of the old name in a renamed folder. A file system without times of birth gives neither, since inodes are used again.

**Fix, without the cache.** The catalogue knows which images a name has lost. If the cache knows neither the path nor such an image, and that image was removed
and not just replaced, a new picture under the name fails, unless it is a copy of one that is still listed there. Giving the file to `publish` or `remove` settles it.

**What is left.** A rescan that is saved as a new file, under another name or on another disk. It is published, and so is its thumbnail if that of the earlier scan was withdrawn. The network erases a removed
image's features, as it must, and the old file is gone. The command then sees just what it sees when one picture was deleted and an unrelated one added.
Only a private copy of every published picture's features could tell, some 50 KB each, which would outlive the removal. That was not tried. To refuse every new file
once a removed one has vanished would stop the most ordinary sync. A withdrawn image can still be found, but only by a search before each new picture's publish.

**Cost.** Two more `statx` calls for each file that is sent, and about 70 bytes more for it in the cache. From a machine whose cache has not seen a removal, an unrelated file of the
removed one's name is refused too. The tests of syncs did just that with their shared network, and now start one each.

**Test.** `test_a_removed_file_stays_removed_when_it_is_both_changed_and_moved`, in `tests/end_to_end/test_moved_pictures.py`. Its first two cases failed before the fix,
and `new file` is an expected failure.
In `tests/system/test_rescanned_and_moved.py`, `test_the_rescan_of_a_removed_picture_is_refused_without_the_cache` failed without the second fix, and
`test_a_withdrawn_thumbnail_stays_away_if_the_rescan_is_saved_elsewhere` is an expected failure.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). A removed or withdrawn picture's look stays in the network. Its rescan under any name is in doubt, or has no thumbnail.
