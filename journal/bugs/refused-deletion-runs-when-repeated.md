# A refused deletion ran when the command was repeated

**Found by** the tester of the clients, a model. Another disk with more pictures lay in the folder's place. The first night refused to delete, and the second deleted everything.

**Cause.** Only the pictures of the present run were kept from outvoting the missing ones.

**Fix.** Any sync that misses over half of a folder notes its run's number, before it publishes. Only pictures and names from before that run count, until the files return or `--force` is given.

**Cost.** One read for each folder of a sync.

**Tests.** `test_another_disks_pictures_never_outvote_the_missing_ones`.
