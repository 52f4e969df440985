# A store went several megabytes past --max-disk

**Found by** the tester of the storage, a model.

**How it showed.** Stores with `--max-disk 10MB` reached 13.5 MB, and one with 100MB reached 103 MB while images were removed.

**Cause.** The last eighth had to hold the copy of up to 12 MiB of logs, two merges of a sixteenth each, and all tombstones. Worse, a merge
frees nothing while its inputs share their files with other lists, and a file was emptied only once half of it was unused.

**Fix.**

- Logs are at most a 128th of the limit, and segments a 64th. Neither changes at the default of 20 GiB.
- What the logs will take when flushed counts as used, and so does each entry of a batch as it is taken.
- A full store neither trains nor tidies. It picks the files with most to give back, at least a sixteenth, and empties those before it touches others.

**Not taken.** Keeping 16 MiB back, the tester's fix, leaves nothing of a limit of 10MB, and does not bound the shared files of a large store.

**A failed attempt.** With a reserve up to 15/16 for [catching up](full-peer-restart-blocks-removals.md), a store of 1 MiB passed its limit by 1.6%
when everything was then removed at once. The reserve ends at 58/64.

**What remains.** Removals and other entries of up to 1 KiB are never refused, so enough of those alone can pass the limit.

**Cost.** Under a limit of 512 MiB there are more checkpoints, and under 15 GB the longest lists have more segments. A full store's lookups are not tuned.

**Tests.** `SmallStore.KeepsWithinItsLimitWhileItIsFilledAndEmptied` and `HasAReserveThatIsWithinItsLimitToo`, at 1 MiB, 10 MB and 50 MB.
They failed with the logs, segments and merges as they were.
