# "Give it alone" gave a file in a subfolder another name

**Found by** a tester of the commands, a model.

**How it showed.** `mosaic publish scans/box/1.tif --replace`, as the sync advised, made listings named `1.tif` and left `box/1.tif` as it was. With
`--name-prefix` it replaced the unrelated `scans/1.tif`. A rescan that was given so also showed its withdrawn thumbnail again.

**Cause.** A lone file was named by its last part, and earlier images were sought only under the new name.

**Fix.** The cache notes the names that a path has had, and one file that is given alone takes the latest that is its prefix and an ending of its path.
A `--name-prefix box/` therefore works as before. Withdrawals are read from the records of what the path last held, under any name. The cache notes those
that it has seen, since the network forgets one with the image's last listing.

**What is left.** Without the cache, a lone file has its own name. A withdrawal that no sync saw before the picture was removed is forgotten.

**Tests.** `test_a_file_that_is_given_alone_keeps_the_name_that_its_folder_gave_it` and `test_a_withdrawn_thumbnail_stays_away`, in `tests/end_to_end/test_moved_pictures.py`. They failed before the fix.

**Cost.** More lines in the cache. It changes only the commands, and no format of the peers. Its time was not measured.
