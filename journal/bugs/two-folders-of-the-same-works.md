# Two folders of the same works passed for each other's earlier scans

**Found by** the tester of the sync, a model, by reading. 96fc6b6 has it too.

**How it showed.** `masters/1.jpg` and `small/1.jpg` were published before the upgrade, so neither listing had a note. Then
`mosaic publish small --no-thumbnails` withdrew the master's thumbnail, and `mosaic publish small/1.jpg --replace` ended the master and took its title. Both exited with 0.

**Cause.** For [a listing without a note](../sync-after-an-upgrade.md), the name and a search's verdict `copy` stood in for the folder. Another version of the same work has both.

**Fix.** Nothing in the network tells the two apart, so the sync asks. Such an image ends, or loses its thumbnail, only if the user gives its id to the new `--earlier-scan`, or chose
the name. Otherwise the file fails, and says to sync the other folder first, or else to paste that command. One rule replaced two kinds of doubt, and `--replace` no longer searches.
`--no-thumbnails` still does, so that a namesake which shows something else is no doubt.

**Options that lost.**

| option | why not |
| --- | --- |
| giving the file alone says yes | Old scripts give files alone without meaning that |
| compare sizes or dates | A rescan is often larger, and a small version is often published just after its master |
| advise `--name`, which claims the name | It would also end a third image of that name, from a folder that has been synced |
| advise only `remove ID --under NAME` | A document's texts would not follow, and a thumbnail could go only with its listing |

**Tests.** `test_another_folders_version_of_a_work_is_no_earlier_scan` in `tests/system/test_sync_upgrade.py` failed in all six cases without the fix.
The random histories had excused copies, and no longer do. The mutations are `sync-unnoted-namesake-is-replaced` and `sync-unnoted-copy-is-withdrawn`.
