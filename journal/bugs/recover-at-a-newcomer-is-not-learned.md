# Two survivors did not learn the ranges that a newcomer's `recover` had rebuilt (open)

**Found by** `mosaic-simulate --seed 8 --wide`, in a build from shortly before d6004161. A network had shrunk to three voters that must all agree, and one died. Two new peers joined, and `recover` ran at one of them.
It rebuilt all 16 ranges from the two survivors' disks, and returned 15 s later. Five minutes on, both survivors still had the old configurations, with the dead holder. Nothing was lost or wrong.

**Cause: not established.** The wait suggests that it gave up teaching them, and so reported an unfinished recovery, which the simulator does not repeat.
Such a survivor still has leases, so `ConfigClaims` believes a rebuilt range only if its own is marked unanimous. It also drops one whose times are far ahead of its clock. We suspect one of the two. A second `recover` was not tried.

**No fix was tried,** and there is no expected failure: the seed now draws other faults, and 85 seeds of `--wide leave --peers 4` passed at 61d2d9d2.
