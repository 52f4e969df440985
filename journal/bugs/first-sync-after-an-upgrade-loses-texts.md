# The first sync after an upgrade lost texts

**Found by** a tester of the operator's tools, a model, in two forms. Both begin with the cache of 9d7d5af.

- A plain sync erased or swapped the title and rights of an unchanged file that had once had a copy or another name.
- Pictures that 9d7d5af had renumbered without `--replace` lost all their titles at the first `--replace`.

**Cause.** That cache has no last state for a path, so every picture seemed to have just arrived. It then took the texts of any later listing whose file had gone, even empty ones, and never those of an earlier one.
But that version moved no texts, so the order of its listings says nothing about where they are.

**Fix.** If the cache shows that the path's last listed image is this one, the listing keeps every text that it has. Empty ones are filled from a name that the picture has left, earlier or later.
Beside texts of its own, only a name that another picture has taken counts.

**A gap,** shown by the tester of the clients' fixes, a model: if the files were renumbered again, or their folder renamed, before that first sync, all titles still went. So `--replace` now keeps the old name of an image that the earlier cache knows,
and says so, if that name has a text which the image's files lack. The user must carry those texts over. `test_pictures_that_are_renumbered_both_before_and_after_the_upgrade_keep_their_texts` failed without this.

**A regression,** by the same tester: a picture that went back to an earlier name after the upgrade kept that name's stale title, and `--replace` removed the true one. It now counts as moved if the earlier cache saw it at another path later,
the file has been touched since, and another picture has taken the name with its texts. `test_a_picture_that_goes_back_to_its_first_name_brings_its_texts` failed without this.

**Three more,** by the tester of the last fixes, a model.

- A picture that went back to a name which another had held meanwhile lost its title to the empty one of its later name. An empty text now overrides none until this version has seen the image. Its test failed without that.
- **Open:** a picture that the earlier version renumbered loses its title to `--replace` if it moves to another folder before the first sync, or is rescanned after its old name was kept. Its old listing then passes for an earlier scan of the picture at that path.
  No fix was tried, since each of the last ones here had uncovered or caused another case, and there was no time for a further test.
- **Open:** the guard also keeps an old name whose text the command has just cleared, though `--dry-run` plans its removal. It cannot know what the user gave for the other file. We left it, since it keeps data and says so.

Both open ones have an expected failure. In all, patching case by case did not converge. The earlier cache lacks the names, and one pass at the upgrade that gathers each image's texts would have been the better fix.

**Cost.** A text that was cleared on purpose under 9d7d5af returns once, if such an old name still has it.

**Tests.** `test_first_sync_after_an_upgrade.py`, whose seven cases I saw fail without the fix. It imitates that version's listings and cache. The tester's script, which runs 9d7d5af itself, passed too.
