# A sync judged each file alone, and so took a moved picture for a rescan

**Found by** a tester of the commands, a model. This file has three finds with one cause.

**How it showed.**
- After a new picture was put in front of a numbered folder, `--replace` gave each picture its neighbour's title, rights and withdrawal.
- A picture that was skipped under its new name lost its last listing to the file that had taken its old one.
- A listing that a moved picture had left behind counted as an earlier scan of a removed one, whose rescan was then published.

**Cause.** Each file was published in one step, knowing only its own path. From there, "another picture is at this path" looks the same for a
rescan and a move. Three rounds of special cases had tried to make up for that with marks in the cache, and each made new bugs.

**Fix.** A sync first notes which pictures all its files hold (`FolderSurvey`), and puts off each file whose fate depends on others. Then three rules hold:
1. A picture that has a listing under a name whose file no longer holds it has moved. It brings that listing's texts and withdrawal, and takes nobody's.
2. An image that another file holds hands on its texts only to a copy of itself, as when the old scan is set aside.
3. Such an image loses its old name last of all, and only if it is listed under a new one. So a sync can break off anywhere.

`GET /v1/images/ID/mine` now gives the latest listing first, since a picture may have several old names.

**Options that lost.** Keeping texts in the cache: it may be deleted, and does not see edits on the page. Taking the latest listing under any name: the same
picture in another collection would win over the listing that is about to go. Letting a picture return to a name that the user removed, if its other name is
vacated: two files with one picture cannot be told from that, so it is skipped, and keeps its old name.

**What cannot be told.** A picture that is out of the folder during a sync has no listing that is known to be its own. If another has taken its path, the sync sees just what it sees
when a placeholder gives way to the real picture, which must keep the texts. One case of `test_a_picture_takes_its_texts_to_a_folder_that_is_synced_separately` is expected to fail. One that is both rescanned and moved
[makes the sync fail](rescanned-and-renumbered.md).

**Cost.** A file that is put off is looked up twice, which is two more reads from the peer. Beyond 4,096 such pages it is also decoded twice. Its line is printed
after the others. A sync under a new prefix, or after a rename, now copies the texts, where it left them empty. A first publish and an unchanged file cost no more requests.

**Tests.** `tests/end_to_end/test_moved_pictures.py` has each case. Its `test_random_changes_and_syncs_agree_with_a_model` mixes renumberings, rescans, edits,
withdrawals, removals, syncs that fail after some writes, plain syncs and lost caches, and compares the whole catalogue with a model after each step.
`MOSAIC_SYNC_SEEDS` sets how many seeds it runs. Seeds 0 to 3 failed before the fix, as did each of the cases. With it seven seeds ran, and all passed.
Each took some 35 s on two crowded cores, so two are the default. The model leaves out documents, twins, and files that leave the folder.

**Outcome.** Closed by [the sync that does not guess](../sync-as-a-plan.md). `--replace` hands texts only to a picture that looks alike. Any other file fails until its predecessor's folder is synced, or it is given alone.
