# A slow peer was recruited again and again for the sake of its machine

**Found by** the tester of replication, a model. Among five peers on four machines, one dropped large datagrams. Once it had been replaced, most publishes were `busy`, and
ranges went through thousands of epochs.

**Cause.** Its replacement shared a machine with another holder, so the range looked for a better place, and the slow peer was alone on its machine. Being
unreliable only added to a candidate's load, and the machine ranked before the load. It was recruited, held up writes, was suspended, and was a candidate again.

**Fix.** Unreliable candidates rank after all others, and no holder retires for one. The exception is a range that would otherwise be
[on one machine](K4-all-copies-on-one-machine.md). There a slow holder is exchanged for an unreliable peer only if that is a member with no more
suspensions, or slow machines would take turns for ever.

**Failed attempt.** At first no unreliable peer could replace such a holder. Uneven seed 100 then stalled: after a storm nearly every peer is unreliable. It also showed
that a survey beside a slow holder ended before the distant witnesses had answered, so that they were no candidates. It now waits for those that may be needed.

**Cost.** A peer that was replaced gets its machine's copies back only after 2 minutes, or 10 if it was slow. If it is still slow then, it holds up writes once more for some
seconds, and the wait doubles.

**Tests.** `Spread.ASlowPeerIsNotRecruitedAgainForTheSakeOfItsMachine`.
