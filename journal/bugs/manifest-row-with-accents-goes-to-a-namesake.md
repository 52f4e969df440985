# A row with accents went to a namesake

**Found by** the tester of the clients, a model.

**How it showed.** The names were decomposed, as a Mac writes them. The row `Café.jpg` was for the file beside the manifest, but publishing the subfolder `prints` gave it to `prints/Café.jpg`, which had no row and was not to be published. Other rows were said to have no file. Names in windows-1252 did the same.

**Cause.** Rows were compared with the given files in any spelling, but looked for on the disk only in the composed one. So the row seemed to lead to no file, and was free for a namesake. The search for the collection's folder had the same mistake.

**Fix.** One class follows a row's path on the disk. It takes the file that is spelled just as in the row, or else tries each part in all the spellings by which given files are matched. A row that then leads to two files is refused. A row that leads to a file is for no other, even one whose name looks the same.

**Tests.** The tests of rows in `tests/system/test_manifests.py`. Eight of their ten cases failed before the fix; the other two have composed names on the disk.

**Cost.** A folder is listed once if a row with accents or a percent sign is not found in it as spelled. The time was not measured. No format changes.
