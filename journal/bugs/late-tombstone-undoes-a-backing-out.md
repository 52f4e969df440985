# A very late tombstone takes the old image after its user has backed out (open)

**Found by** the fixer of tests that fail now and then, a model. It is what remains of [an earlier bug](backing-out-of-a-replacement-loses-both.md).

**How it showed.** `test_the_old_image_stays_though_the_finisher_was_away` lost both images of a name in 4 of 76 runs at a2ceed9, and in 1 of 70 at 96994f6.
CI runs it twice, so this may be why CI once failed. That output was lost.

**Likely cause.** A holder finishes a failed replacement, and sends the old image's tombstone while it has its lease. The user then removes the new image, and sees that the old one stays. The tombstone arrives after that, and is saved.
In the test it is 16 s late: `--impair-delay-ms` keeps datagrams inside the process, so a pause holds them back until the cut has healed. A real line would have to delay one as long.

**Evidence.** We varied the time from the cut to the pause, from 0.15 to 1.25 s. If the cut healed first, 5 of 24 runs lost both images. If the holder woke 0.3 s before that, none of 24 did. One run of each kind missed its set-up. We did not capture the datagram itself.

**That may not be all.** With the waking first, and the usual 0.7 s, 1 of 20 further runs lost an old image too, and the catalogue still had a listing of its name. We did not trace it.
Either the holder took over 0.3 s to send, or there is a second cause. So that order is no test that must pass.

**Not tried.** It was found too late. The old image's holders would have to refuse a tombstone from a deposed holder of another range, or one past a time limit that they can check.

**Cost.** None, since the system was not changed.

**Test.** That test, unchanged, is expected to fail sometimes. The mark would also excuse the earlier gap, which failed it in 13 of 15 runs.
