# A region that is lost while disks stall

## The problem

In one run of 150 real peers, a region was lost while their shared disk stalled. Only 59 of 1,323 searches were complete afterwards, and the network was not healthy 3 minutes later. [No logs were kept](votes-by-region.md).
So we cannot be sure that the two causes below are that run's. Each does leave a range stuck for good.

## Finding them

A peer whose disk has hung for 5.5 s falls silent on purpose. Its ranges then take whoever answers in its place. The rules on regions only ranked those, and nothing held when the right ones were silent too.

| what we did, and then killed one of three regions | ranges that were stuck afterwards |
| --- | --- |
| 30 simulated peers, each silent half of the time, for 2 to 15 s at a time; 10 seeds | 1 of 640. All three of its holders were in the lost region. |
| 30 or 120 peers whose syncs took up to 9 to 40 s, silent from 5.5 s on; 7 runs | None. In one, three looks 10 s apart each found a range with a region's majority. Another region was killed. |
| 150 real peers on one file system, frozen for 0.5 to 9 s at a time; one run | None. While the freezes went on after the loss, no search was complete. |
| 30 simulated peers, with 17 of the 20 in two regions silent for 20 s | **15 of 64** had no quorum. With 16 of the 20 silent, none. |

Our first guess, that stalls unseat voters faster than they are made up, was too simple. As long as two peers of each region answer, votes stay even.

## The rules

- **Votes.** A silent voter keeps its vote, for up to 45 s, if the range would otherwise depend on one region. That applies while three regions are up, in a network that has had 14 peers. A smaller one may have nobody to recruit, and outlives more deaths by shrinking.
- **Copies.** A third holder comes from another region even if that peer has been slow, and the last holder outside a region is not suspended for slowness. In a general stall nearly every peer counts as slow, which used to outrank the region.
- A range that leans on a region no longer waits for an outage to end before it mends that.

The last row then leaves no range stuck. It is `StalledDisks.LeaveEveryRangeAbleToLoseARegion`. The rule on copies has rows in `plan_test.cpp`, and the first row's seeds were not run again.

## What went wrong

- The first version took the vote from an old witness and left it with the recruit, at every try. That made 1,944 epochs of 543.
- It then kept the silent only while five voters answered, for fear of one more death. One range of 64 still got stuck. But with three regions up, five can always be found, so fewer mean a stall and no deaths. The condition went.

## What is left

After the loss a range may need all four of its remaining voters, so it answers nothing while any of their disks stalls.
