# A returning holder displaced the only copy on another machine

**Found by** `Spread.MachinesThatWereCutOffGetTheirCopiesBackAfterTheirTrials`, once datagrams had grown by 4 bytes and its timing had shifted.

**Cause.** A holder that returns takes the place of the newest one, if the copies are then spread no worse. The newest was alone on its machine, while three others shared one. Having been replaced, it was not chosen again.

**Fix.** The newest goes only if no other choice spreads the copies better.

**Cost.** None known. Each holder's going is now weighed, and not only the newest one's, which was not timed.
