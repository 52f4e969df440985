# After a full peer restarted, removals stayed busy

**Found by** the tester of storage, a model. One of three peers was full and was restarted. Most removals were then `busy` for good, though removing is how one makes room.

**Cause.** A restarted holder must fill. Refused publishes had left entries at the others that its store would not take, so it was unfit. An unfit holder that was filling always
resigned, and it was not chosen again without room for the whole range. With two holders the range took no write at all.

**Fix.** Such a holder resigns only if three others hold the range. A filling holder syncs each write, and a full store takes removals, so they pass. A range with fewer than three
holders also takes back a witness that still has its copy, whatever its room, which mends ranges that are stuck already.

**Tests.** `Placement.AFullPeerOfThreeTakesDeletionsAfterARestartThoughItCannotFill`, which failed without the fix.

## Serving again

With that alone the peer takes removals but never finishes its fill. What it lacks had no bound either, since each refused publish stayed at the holders that had room.

**Fix.** A holder that its range cannot spare takes what others have stored from a reserve, a 32nd of its limit. Each reply to a forward says how much room the holder has left.
The first holder counts its writes against that, four times over, and refuses one that does not fit before it stores it. A holder that can be spared still gets the write,
since refusing it is what makes that holder leave.

**A failed attempt.** At first the reply only said "full", and only fills had the reserve. A store's fullness comes and goes with each checkpoint, and each time all waiting
publishes got through at once. With a limit of 10 MB the others were up to 1.7 MB ahead, and 15 to 18 of 20 removals stayed `busy`. With the count, the three stores ended within 40 KB of each other.

**What remains.** A peer that missed more than its room and reserve while it was down cannot serve until removals have made room.

**Cost.** `ForwardReply` has a new field, of up to 7 bytes. A burst of publishes may be `busy` for a moment when a needed holder has under 256 MiB left.

**Test.** `FullPeer.ServesAgainAfterARestartHoweverManyPublishesWereRefused`, which failed without the count and the reserve.
