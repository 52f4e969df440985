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
- A picture that the earlier version renumbered lost its title to `--replace` if it moved to another folder before the first sync, or was rescanned after its old name was kept. Its old listing then passed for an earlier scan of the picture at that path.
  See [the rule](#the-rule-for-stranded-texts) below.
- **Open:** the guard also keeps an old name whose text the command has just cleared, though `--dry-run` plans its removal. It cannot know what the user gave for the other file. We left it, since it keeps data and says so.

The open one has an expected failure. In all, patching case by case did not converge. The earlier cache lacks the names, and one pass at the upgrade that gathers each image's texts would have been the better fix.

**Cost.** A text that was cleared on purpose under 9d7d5af returns once, if such an old name still has it.

**Tests.** `test_first_sync_after_an_upgrade.py`, whose seven cases I saw fail without the fix. It imitates that version's listings and cache. The tester's script, which runs 9d7d5af itself, passed too.

## The rule for stranded texts

The guard had asked only about images that a file of the sync holds. The fixer, a model, also found that a sync without the cache lost all such titles, if the user had chosen the names.

`has_stranded_texts` is now asked before `--replace` ends any listing that an earlier version may have made, of an image that has or had another name. The listing stays, and hands nothing on, unless one of these holds:

- Each of its texts is filled in a listing that stays. That is one of a file which holds the image, or else a later one, so that two old names cannot vouch for each other.
- The file is a `copy` of the image, and so takes the texts.
- The user gives the file alone with all three texts.
- The earlier cache does not know the image, and all its names have the texts.

The change only keeps more. An image that has had one name only is replaced as before, also by an unrelated picture: the texts of a picture that was deleted or overwritten must be able to go.

**Failed attempts,** in an earlier attempt whose code was lost: letting a sync's texts outdate old names, a rule for placeholder pictures, and removing listings from a path that a picture had left. Each caused a new loss.

**Cost.** One more read for such a listing, and a search for each page. A picture that once had another name, and that was really given up for a different one, stays until the user follows the advice.

**Tests.** In the same file, those of another folder, of a new picture, of a rescan after a sync, of a lost cache and of the advice failed without the rule. The rescan before any sync, and that of a picture with its texts in place, are controls.

## A return to the only name with the texts

**Found by** the tester of the clients' fixes, a model, with a fuzzer. Two pictures were swapped under 9d7d5af, and moved again before the first sync after the upgrade. One that went back to its first name
had its title overwritten with an empty one, if a sync had seen it elsewhere meanwhile. Without the cache, and with chosen names, that erased all titles at once.

**Cause.** The rule for stranded texts guards removals, and not overwrites. An empty text counted as cleared as soon as this version had seen the image, and always if the earlier cache did not know it.

**Fix.** An inherited empty text overwrites a listing's own only if the cache has seen that listing, or has seen a file of the image with that text. It notes the latter, one line for each text, for images with several names.

**Tests.** In the same file, `…returns_to_the_only_name_with_its_title…` and `…swapped_back…` failed without the fix. Four cases of `test_a_cleared_title_does_not_return_with_an_old_name` are controls.
The tester's script, which runs 9d7d5af, passed. Its fuzzer ran 83 seeds as it was, and again with a title that is cleared and the cache kept. No title was lost in those 166 runs.
Ten failed, and all ten did the same before the fix: in nine a new picture took a title, and in one a cleared title came back after two rescans. That one was not reduced.

**Cost.** Without the cache, a cleared text cannot be told from one that was never moved. It now returns if its picture goes back to a chosen name that still has it. That is an expected failure, which passed before.

**Open,** each with an expected failure. All were there before this fix, and none was tried, since they seemed to lose nothing.

- A picture that goes back to a path from before the upgrade, which no sync has seen with another since, keeps that listing's texts, also one that was cleared under a later name.
- Once the cache is lost, nothing shows that a picture has left its old name. If the user chose that name, a new picture there passes for its rescan, and takes its texts.
- It does so too if the picture went to another folder before the first sync after the upgrade, even if that folder was synced first.

## Corrections that lie under a later name

**Found by** the last tester of the clients, a model, with 9d7d5af itself. The first of those open cases does lose something. A picture whose texts were corrected under its later name went back to its first,
and had the old texts again. When a new picture took the later name, `--replace` ended the only listing with the corrections, and exited 0.

**Cause.** The rule for stranded texts asked only whether a listing that stays has some text.

**Fix, of that removal alone.** When a sync first meets a picture at a path from before the upgrade, the cache notes each name under which this version has listed it with other texts. Such a name ends only once a listing that stays has the same texts, or by the advice for stranded texts.

**Failed attempt.** Keeping the name if it is the image's latest listing. The sync after a rename writes the picture's own listing, so it never is.

**Tests.** `test_a_name_with_corrected_texts_stays…`. Its plain case failed without the fix, and with that attempt.

**Cost.** One line in the cache for such a name. It also stays if the picture is later given yet other texts, until the user follows the advice.

The tester of the final fixes, a model, showed that a twin's own title also passed for a correction, so that `--replace` kept an overwritten picture. A name that a file holds is no longer noted (`test_a_twins_own_title_is_no_correction`).

**Open,** each with an expected failure. The picture still gets the old texts. If it moves to the later name again, it brings them along, and they overwrite the corrections. The note is also lost with the cache, which has no test.
We did not change which texts a sync writes, since such changes have caused new losses before.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). A sync no longer fills or picks texts among old names. Where a picture has two sets, its file fails and offers both. Three of the seven open cases pass as they were, and four end in such a doubt.
