# After a restart of all, two full disks kept ranges from taking writes

**Found by** a fixer, a model, while it tested [another bug](full-disks-forget-a-mark.md). Five peers restarted, two of them on disks with no free byte. In the simulator 7 to 9 of 16 ranges took no writes for as long as we watched, over four minutes.
On real peers all 60 publishes in 75 s were `busy`, and the ranges came free one by one.

**Cause.** A restarted holder is readmitted as filling, and a fill ends with a sync, which failed. Such a holder made way only once a write had failed at it.
But a first holder that knows a needed holder to be full refuses writes without sending them. So a range with two serving and two full filling holders never recruited the third sound peer.

**Fix.** A filling holder whose syncs have failed for 5 s counts as unfit, just as after a failed write. The rules for when an unfit holder may resign are unchanged.

**A wrong guess.** We suspected the test's store. And the first test on real peers passed without the fix too, since it retried 20 publishes at once for 25 s.

**Cost.** A disk that saves nothing for 5 s during a fill loses that place, even if no write comes. One that cannot resign surveys its range again and again meanwhile, as it did after a write. Not measured. No format or protocol changes.

**Tests.** `Lineages.ThreeSoundPeersTakeWrites…` and `test_three_sound_peers_take_writes_beside_two_whose_disks_are_full`. I saw both fail without the fix.
`Lineages.AMarkThatTwoFullDisks…` now requires all of its 16 writes, where one was enough.
