# After a full peer restarted, removals stayed busy

**Found by** the tester of storage, a model. One of three peers was full and was restarted. Most removals were then `busy` for good, though removing is how one makes room.

**Cause.** A restarted holder must fill. Refused publishes had left entries at the others that its store would not take, so it was unfit. An unfit holder that was filling always
resigned, and it was not chosen again without room for the whole range. With two holders the range took no write at all.

**Fix.** Such a holder resigns only if three others hold the range. A filling holder syncs each write, and a full store takes removals, so they pass. A range with fewer than three
holders also takes back a witness that still has its copy, whatever its room, which mends ranges that are stuck already.

**Tests.** `Placement.AFullPeerOfThreeTakesDeletionsAfterARestartThoughItCannotFill`.
