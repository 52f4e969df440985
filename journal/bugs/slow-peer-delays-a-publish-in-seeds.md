# In a few seeds, a slow peer keeps a publish from being acknowledged (open)

**Found by** a campaign of new simulator seeds at 5c0cdb8: seed 311197, and 320111 and 320217 with `--uneven`. Nothing was lost or wrong in them.

**How it shows.** The check of progress fails while one peer is slow. In each of the three, a range had suspended a slow peer at most 11 s before.
Build 9d7d5af fails seed 311197 in the same way, so the kind is not new.

**Cause.** Not traced. It may be what is left of [a slow holder that is taken back](K12-slow-holder-after-a-stall.md).

**Test.** None is marked, since any change of timing gives a seed another course. `mosaic-simulate --seed 311197 --verbose` replays it at that commit.
