# A range whose first holder has no vote does not suspend a slow disk

**Fixed** by [inquests](../fences.md), which any holder may hold.

**Found by** the simulator, in seed 4000031 at 32ec7dba. A fixer, a model, traced it.

**How it shows.** One of 15 peers took up to 2.4 s to sync. It held no range, so nobody knew. After 28 s a range began to move to it, and a publish then waited for it past its limit of 5 s. Nothing was lost or wrong.

**Cause.** Only a first holder sees batches, and so a slow disk. It counted nine strikes, where three suffice. But only voters are judges (`Panel` in `verdict.cpp`), and of the moving range's eight members it was the one without a vote.

**Tried.** With the first holder as a judge in any case, the seed is the same until the third strike. The slow peer is then suspended, and the publish takes 2.2 s.
That is one condition. It was left out of 0.6.0, since it changes verdicts in every range that moves, and the stress rows and long checks would have had to run again. It is the fix to try first.

**Test.** A row of `Verdict.FollowsEachRule`.
