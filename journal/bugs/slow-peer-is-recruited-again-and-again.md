# A slow peer was recruited again and again for the sake of its machine

**Found by** the tester of replication, a model. Among five peers on four machines, one dropped large datagrams. Once it had been replaced, most publishes were `busy`, and
ranges went through thousands of epochs.

**Cause.** Its replacement shared a machine with another holder, so the range looked for a better place, and the slow peer was alone on its machine. Being
unreliable only added to a candidate's load, and the machine ranked before the load. It was recruited, held up writes, was suspended, and was a candidate again.

**Fix.** Candidates that are suspended, or were lately replaced for being slow, rank after all others, and no holder retires for one. The exception is a range that would otherwise be
[on one machine](K4-all-copies-on-one-machine.md). There a slow holder is exchanged for such a peer only if that is a member with no more
suspensions, or slow machines would take turns for ever.

**Failed attempts.** At first the rule covered every unreliable peer, also one that had only been silent, and none could replace such a holder. But after a partition nearly every peer is unreliable, and uneven seed 100 stalled. It also showed
that a survey beside a slow holder ended before the distant witnesses had answered, so that they were no candidates. It now waits for those that may be needed.
Then seed 4 stalled, because ranges kept two holders on one machine for 10 minutes, and two on one bad line vouch for each other. A suspended holder had lost its place as soon as the range
had four others, which counted as being replaced for slowness. It now stays on trial while it would add a machine or region.

**Cost.** A peer that was replaced for being slow gets its machine's copies back only after 10 minutes. If it is still slow then, it holds up writes once more for some
seconds, and the wait doubles.

**Tests.** `Spread.ASlowPeerIsNotRecruitedAgainForTheSakeOfItsMachine`, `Spread.TheLastHolderOutsideOneMachineGivesWayToADistantPeerWhenItIsSlow` and
`Spread.MachinesThatWereCutOffGetTheirCopiesBackAfterTheirTrials`.
The first failed without the fix.
