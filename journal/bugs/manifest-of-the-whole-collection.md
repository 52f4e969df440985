# Two more ways to misread a manifest

**Found by** a tester of the commands, a model, as leads.

**A subfolder got the rows of its namesakes.** With the manifest kept outside the collection, `publish scans/loans` gave `loans/1.tif` the row `1.tif`, which is for
`scans/1.tif`. Paths were taken from the published folder first. Now, if more rows lead to files from a folder above it, that folder counts like the manifest's own:
a row that leads to a file from there is for that file alone. It costs two to a few `stat` calls for each row.

**A row was taken for headings.** One titled "Path" with the rights "Copyright" had the whole manifest refused. A row that has a picture's file name is now never one of headings.

**Tests.** `test_a_part_of_a_collection_gets_no_row_of_a_namesake_above_it` and `test_a_row_whose_texts_look_like_headings_is_a_row`, in `tests/end_to_end/test_syncs.py`. Both failed before the fix.
