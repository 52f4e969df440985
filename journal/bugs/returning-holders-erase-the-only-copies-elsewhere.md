# Holders that came back on full disks erased the only copies outside one machine

**Found by** a tester of [the fix for holders that restart on full disks](full-holders-drop-the-only-copies-elsewhere.md), a model. Build 9d7d5af passed its script.

**How it showed.** Four peers shared a machine, and two had one each. Those two were stopped or paused for 15 s, and came back on full disks. They erased their copies, and losing the large machine
then lost images, in 6 of 6 runs.

**Cause.** The earlier fix kept one of them a holder. But these had been replaced meanwhile, and a peer that was no holder erased its copy once four others served, wherever those were.

**Fix.** The rule is now where copies are erased. A peer that is no holder keeps its copy while the last holders that had the whole range share one other machine. It goes on asking for the range's news,
even without a vote, and erases the copy once a second machine serves.

A network of two machines is exempt, since it cannot spare one, and its full peer would never make room. Machines that are away still count, because peers that return together each find the other gone.

**Cost.** Such a copy takes room, and keeps what was removed since, until a second machine serves. So two peers at their `--max-disk` can no longer make room for some ranges by erasing others,
and publishes wait until one is given room. A third machine that died without leaving counts for a week. None of this was measured. No format or protocol changes.

**Tests.** `Spread.TheOnlyCopiesOutsideOneMachineStayThoughTheirPeersReturnFull` and `test_losing_one_machine_of_three_loses_nothing_after_the_others_return_full`. I saw both fail without the fix.
`Spread.SuchCopiesGoOnceAnotherMachineServes` and `Spread.AFullPeerOnTheSecondOfTwoMachinesMakesRoom` show that copies still go.
