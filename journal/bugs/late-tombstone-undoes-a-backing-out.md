# A very late tombstone took the old image after its user had backed out

**Found by** the fixer of tests that fail now and then, a model. It is what remains of [an earlier bug](backing-out-of-a-replacement-loses-both.md).

**How it showed.** `test_the_old_image_stays_though_the_finisher_was_away` lost both images of a name in 4 of 76 runs at a2ceed9, and in 1 of 70 at 96994f6.
CI runs it twice, so this may be why CI once failed. That output was lost.

**Cause.** A holder finishes a failed replacement, and sends the old image's tombstone while it has its lease. The user then removes the new image, and sees that the old one stays. The tombstone arrives after that, and is saved.
In the test it is 16 s late: `--impair-delay-ms` keeps datagrams inside the process, so a pause holds them back until the cut has healed. A real line would have to delay one as long.

**Evidence.** We varied the time from the cut to the pause, from 0.15 to 1.25 s. If the cut healed first, 5 of 24 runs lost both images. If the holder woke 0.3 s before that, none of 24 did. One run of each kind missed its set-up. In the simulator, datagrams that are delivered 16 s after the removal lose the old image.

**A second cause, fixed.** With the waking first, and the usual 0.7 s, 1 of 20 further runs lost an old image too, and the catalogue still had a listing of its name. We did not trace that run.
But a later fixer, a model, found that the lease was checked only before each try, and that the transport resends within a try for up to 8 s.
In the simulator, a lost tombstone and a pause of a few seconds were enough, with no delay on the line. The holder's pause in that real run was longer than a try, so this may not explain it.

**Fix of that.** The write has `harms_if_late`, so the transport makes the same check before it sends any of the request, directly or by a detour. If the check fails, the call ends, and the range's first holder finishes the replacement.

**What remains.** A tombstone that has left the holder cannot be recalled: a line may hold it back, and by the code a go-between may resend it for the rest of the 8 s. A coordinator's tombstones are still checked only before each try.
The old image's holders would have to refuse a tombstone from a deposed holder of another range, or one past a time limit that they can check. That changes messages, and was not tried.

**Cost.** Other background writes that share a call which is ended are tried again. We measured no speed. No format or message has changed.

**Tests.** `DeposedFinisher.ResendsNoTombstoneWithoutItsLease` failed before the fix. `ATombstoneThatTheLineHeldBackEndsNothing` is the expected failure for what remains, and the real-peer test is expected to fail sometimes.
Its mark would also excuse the earlier gap, which `BeginsNoTombstoneWithoutItsLease` guards.

**Outcome.** Fixed: the removal [renews the old listing](../judging-tombstones.md) first, so the tombstone is too low whenever it arrives. The lease checks are gone. Both expected failures pass, and `BackingOut.*` is new.

**Expected to fail.** `BackingOutOfHundreds.KeepsTheOldImagesThatAreListedThen`, for the old images past 256, and `BackingOutBesideALostRange.IsNotHeldUpByTheOldImage`.
