# A peer could not start if its data folder's parent was on squashfs

**Found by** the tester of the storage, a model.

**How it showed.** A writable disk was mounted on a folder of a squashfs image, and given as `--data`. Every start ended with
`cannot sync root/data/..: Invalid argument`.

**Cause.** Each start syncs the parent, in case an earlier run made the folder and died before its name was durable. Squashfs has no sync.

**Fix.** `sync_name_of` skips a parent that is on another device, or that the user may not write to. In both cases no peer of this user
made the name. Ignoring `EINVAL` was not taken, since it would hide a data disk that has no sync.

**Cost.** None.

**Test.** `ThinDisk.MayBeMountedOnAFileSystemWithoutSyncs`, which failed before the fix. It needs root.
