# Trusting the run after a clean stop

## The problem

A peer that starts may be on an old disk, so nothing of its last run was trusted. A stress test of 96fc6b6 by a model, on real peers, showed two costs.

- **Waves.** With 6 of 120 peers restarting every 4 s, 96.1% of searches were complete. Each new run waited 3 s for the lease of the old one, so waves overlapped, and some range had four voters out.
- **The last two holders.** Two holders died, and the other two restarted before a fill had ended. Both copies were whole, but a range with no serving holder needs three disks. It never served again.

## The rule

On SIGTERM a peer stops storing and answering, and writes its run's name into its store. The mark does not say that the disk is new. It says that **this disk has all that this run acknowledged**, which stays true of every copy of the folder.

A range already trusts one disk if the run that its history lists is still running. The mark hands that trust to the next run. Whether the listed run is the peer's latest is decided by the voters, and not by the disk:
once any other run of that peer holds the range, the name is erased from the history. So a folder that was copied after a clean stop, and is put back later, has a mark that matches nothing.

The mark also proves that the old run answers no more, so nobody waits out its lease.

| option | why it lost |
| --- | --- |
| A flag that says "stopped cleanly" | A copy of the folder has it too. `filling.pml` breaks without `ONLY_THE_LAST_MARK`. |
| Trust its votes as well | The next run may vote, and be replaced by the copy before any epoch names it. Nothing could tell. So if two holders die and the others restart before those votes have moved, which takes about 5 s, the range is still stuck. |
| Hold back SIGTERM at a range's last holders | A service manager kills them soon after, and a fill can take minutes. |

A mark counts only in the store's one remaining log, since nothing shows that an earlier log is missing. So a stop makes a checkpoint, and gives up after 2 s. Any damage voids the mark.

## Measured

120 real peers on four cores, with 15 uneven searches and 2 publishes a second, and every answer checked. One run each.

| `bench/outages` | 96fc6b6, by the stress test's own scripts | now |
| --- | --- | --- |
| `waves` | 96.1% of searches complete | 1,195 of 1,195, and 171 of 171 publishes; p99 26 and 66 ms in the two halves |
| `last-two` | stuck until `recover` | 218 of 224 in the 15 s from the restart, and then 465 of 465 |

171 publishes cannot show 99.9%. `Waves.ATwentiethRestartsEveryFourSeconds` repeats the case in the simulator.

In `last-two` the two holders are limited to 50 kB a second, to keep the fill from ending. Before they restart, that leaves only 164 of 210 searches complete.

## A slip

The first version installed the signal handler only once the node existed. A peer that was setting its records aside for `--rejoin` would have ignored SIGTERM until it had finished. A second reading found that before it was merged.

## Trusting its votes after all

The table above rejects that, and it is right for a bare majority. An **heir** is a run whose disk has the mark of the run that the epoch names. It has every vote of that run, but may have forgotten what an earlier heir gave.

So an heir is as good as its predecessor against any quorum of unrestarted voters. Two quorums with heirs must share more voters than can forget, which is two. That makes five of seven or six, and four of five.
One voter must also be unrestarted, since a full disk keeps its mark while it loses the votes that it could not save. And a run that has closed its store no longer votes, which it used to.

`voting.pml` holds with five voters of which two or three stop, in 1.7 and 9.7 million states, if every old disk is from such a stop. With other old disks too it did not finish in 200 s.
Our first check had four voters and one old disk, and held even when a closed run voted: at that size any two majorities are enough. The need for an unrestarted voter is by argument, since the search without it did not finish either.

In the simulator, two holders now restart at the moment that the other two die, and the range serves after 12 s. The new runs doubt any silence in their first idle minute, which is much of that.
