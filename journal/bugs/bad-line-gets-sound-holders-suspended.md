# A first holder on a bad line got the sound holders suspended

**Found by** a campaign of simulator seeds: `--seed 430082 --wide` at 0f5ffee. Two peers of six shared a machine that began to lose packets of over 831 bytes. After 11 s, searches at the healthy peers were still partial.
Plain seed 500782 at 733fc8e had one such peer among five, and publishes stayed `busy`. With this fix alone on top of that commit it passes, and only the slow peer is suspended.

**Cause.** A first holder times each batch against the quickest holder, and its word alone convicts while it has no strikes on its line. Heartbeats are small and probes come every 4 s, so for some seconds it has none.
Here the quickest was the other peer of its machine. Within 1.5 s it had three strikes against three sound peers, and they were suspended one by one. One range was left with a single serving holder, behind the bad line,
from which nobody could fill or read. The two peers of that machine then outvoted the one sound holder.

**Fix.** Only a holder that has shown the first holder's line to work sets the pace.

1. A peer of the same machine sets none if the flush went to two other machines or more.
2. A message sets the pace only for those that are no larger, unless it filled a datagram.

We ran six peers with that fault under load, and counted the runs in which a sound peer was suspended. Each of those also left some range with no sound serving holder.

| machines | before | with the first rule | with both |
| --- | --- | --- | --- |
| 3 | 3 of 40 | 0 of 120 | 0 of 120 |
| 4 | 1 of 40 | 1 of 120 | 0 of 120 |
| 5 | 0 of 40 | not run | 0 of 120 |

**A wrong guess** was that the first rule would do. A flush sends each holder only its own ranges, so a small message can arrive while the large ones are lost. That needs no second peer on the machine.

**Rejected, by reasoning.** Never letting a peer of the same machine set the pace: with two machines, a slow disk on the other would go unnoticed. Distrusting a judge that has strikes against
every other machine: so has a sound one beside two slow disks.

**What remains.** Two holders behind one bad line could outvote a sound one until [a later fix](bad-machine-after-a-death.md).
A first holder sends the trials, so while its line loses large packets no suspended holder returns. If no other peer can step in, it cannot be suspended either. That kept seed 500782 stuck, and now takes a second fault.

**Cost.** A slow holder gets no strike for a flush in which all others' messages were smaller than its own and than a datagram. No format or protocol changes.

**Tests.** The two of `Race`, and `BadMachine.ThatLosesLargePacketsGetsNoSoundHolderSuspended`. We saw all three fail without the fix.
