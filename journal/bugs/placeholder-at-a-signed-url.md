# `--delete` removed the listings of signed URLs that served a placeholder

**Found by** the tester of the clients, a model, on real peers. Two of its three cases were caused by our own fixes, and no release had those.

**How it showed.** A manifest's URLs had another signature in each export. Two of six served a placeholder, and lost their listings with exit code 0.

**Cause.** "A URL that still has its row keeps its listing" knew a row by its whole URL.

**Fix.** If just one of the command's URLs has a listing's name, but for the query, the listing stays until that URL yields a listed picture of its own.

**Not taken.** Leaving the query out of a URL's place. Many servers tell their pictures apart by nothing else, and their rows could then never be deleted. For the same reason the rule does nothing where several URLs differ only in their query.

**Cost.** None. A placeholder at a single URL still passes for a new picture.

**Test.** `test_a_placeholder_ends_no_listing_of_a_url_that_is_signed_anew`, whose four cases failed before. `test_a_placeholder_at_one_signed_url_deletes_nothing` is expected to fail.

## Several URLs at one path

**Found by** a later tester of the clients, a model. Three of eight URLs such as `/download?id=1&sig=2` served one placeholder, and lost their listings with exit code 0.

**Fix.** Nothing tells there which URL has which listing's row, so `--delete` refuses as a whole, and `--force` overrules it. It does so if a missing listing's path has a URL that is blank, or a picture at more URLs than in the run that listed the missing one.
The count matters: a rule of "any picture at two URLs" would stop every deletion in a collection with twins, and "any new picture at two URLs" would miss the second outage.
The first attempt counted notes, and so missed a placeholder that was kept out, whose skipped names bear the run of the `remove`. Only listings count.

**Cost.** A deletion needs `--force` if twins arrive with it, or while a signed URL of its path is truly blank. If any URL of the path has kept its name since, the queries count as lasting, and the rule does nothing.

**Test.** `test_a_placeholder_ends_no_listing_of_signed_urls_at_one_path`, whose three cases failed before, and `test_twins_at_one_path_hold_up_no_deletion`.

A tester of that fix, a model, got past it with two URLs at each path, and with a signature in the path. So the same count now also runs over all URLs that no path of their own identifies.
That needs a sign that they were signed anew, a picture that has changed its name. Without it, a rolling collection with twins could never drop its oldest rows.

**Still open.** If as many URLs had the placeholder before, and other ones have it now, that looks just like lasting twins beside some dropped and some added rows. Their texts could tell, but the network forgets those of ended names, so a repeated command would run.
`test_a_placeholder_is_noticed_across_the_paths_of_signed_urls` has the two mended cases, and this one as an expected failure.

**A second tester,** a model, turned that guard off with one unsigned URL in the manifest, and `--delete` ended three real listings. The guard now passes over URLs that have kept their names, if more pictures have moved than stayed.
Passing over them always would have refused deletions in every plain manifest with a blank page and one renamed URL. So a manifest in which most URLs are unsigned is still unguarded.
`test_a_placeholder_at_signed_urls_is_noticed_beside_unsigned_ones` failed before with one of them, and is expected to fail with eight.

**A third tester,** a model, lost three listings in each of four more shapes. 0.5.0 has no guard at all.

| shape | why the guard missed it | now |
| --- | --- | --- |
| A signature in the path, and a lasting query | A URL with a query and a path of its own was left out | A second count is over all URLs, and suspects those that have the query of a missing one, or like it have none |
| The sound URLs are signed in the query | For the same reason, no picture seemed to have moved | The same |
| Five unsigned URLs beside eight signed ones | Each placeholder took a vote from the moved pictures | Missing pictures vote with the moved ones, if any has moved |
| Documents of two pages | Only single pages counted as moved | Any page counts |

The first count stays, since URLs with lasting queries could outvote the signed ones in the second.
Both cases of `test_a_placeholder_is_noticed_whatever_the_other_signed_urls_are` failed before, as did a new case in each of the two tests above, and one of `test_a_blank_at_a_signed_path_ends_no_listing`.

**Two regressions,** found by a tester of that fix, a model. At first the second count suspected every URL, so twins among signed queries stopped `--delete`, and removed twins did so every night. An ended listing has no name, so we cannot see whether a picture has changed its path. But a missing one still has its name, and a query that it shares with a URL of tonight is no signature.
And the votes of missing pictures outweighed the small first batch of a plain manifest that had grown. They now count against all URLs that are older than the first move.
`test_new_or_removed_twins_hold_up_no_deletion_among_signed_queries` and `test_twins_and_a_rename_hold_up_no_deletion_among_plain_urls` failed before.

**A tester of those mends,** a model, found three more.

| shape | state |
| --- | --- |
| Plain rows that arrived during an outage outvoted the signed ones on its second night, and three listings went | Fixed. The first move was read from tonight's names, and is now the picture's earliest. `test_plain_urls_that_arrive_during_an_outage_do_not_outvote_the_signed_ones` failed before |
| Path and query both change with each export, and the listings go | Open, as in 0.5.0. The wider guard had caught it, but also made a sync with removed twins need `--force` every night, which turns off all guards. It is a case of `test_a_placeholder_is_noticed_across_the_paths_of_signed_urls` |
| Sound deletions are refused beside a blank or twins, if one old rename is all that is left of a batch, or if plain URLs stand among signed ones | Open. `--force` ends it. `test_twins_and_an_old_rename_hold_up_no_deletion_of_a_whole_first_batch` shows one shape |

The next tester, a model, found two more, both open. That fix makes a URL that was renamed twice hold up deletions beside twins; we kept it, since the loss was worse. And the guard misses a night on which the URLs return to an earlier path, as between two mirrors.
`test_a_placeholder_is_noticed_when_urls_return_to_an_earlier_path` shows the second.

We stopped there. Five rounds of this guess each traded a loss for a refusal or the reverse, since a dropped row beside new twins and an outage can look the same.
An end needs something that names a row across exports, such as the manifest's `listing name`, or a note that keeps a hash of the path.

**After 0.6.0.** [A refusal](../refusing-in-a-sync.md) has replaced these guesses, and the tests that were expected to fail now pass.
