# With the cache of 9d7d5af, a folder's removal took a picture that had moved out

**Found by** the tester of the operator's tools, a model.

**How it showed.** Under 9d7d5af, `inbox/1.jpg` moved to `archive/` and was published there, and a new `inbox/1.jpg` was published. After the upgrade, `remove inbox` or `publish inbox --replace` removed the archive's picture too, in 2 of 2 runs.

**Cause.** Both ask the cache which path had the image last, through entries that the earlier version never wrote. Two missing entries compared as equal.

**Fix.** That cache does show the order in which paths held an image. A removal now spares an image that went to another path later. A replacement does so unless that path belongs to another of the image's names in this folder, as after a renumbering.

**A first attempt** took any second name for a renumbering. The tester of the clients' fixes, a model, showed that a picture which had once been renamed in the inbox was then still removed. That is the case `0.jpg`, which failed with it.

**CI then failed** in `test_an_earlier_versions_cache_still_tells_a_rescan_from_a_namesake`. The rule also took an older cache in today's form for one without names, and its two lines for one publish for a move. It now leaves those alone.

**Cost.** One more read for each such image. `remove FOLDER` may leave, with a warning, the old name of a picture that was renumbered and then rescanned before the upgrade.

**Tests.** The first two cases of `test_a_picture_that_had_moved_to_another_folder_is_spared` failed without the fix. They imitate the earlier cache. The tester's script, which runs 9d7d5af itself, passed too.
