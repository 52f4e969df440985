# A bad line just after a death keeps searches at the sound peers partial

**Fixed in part. Found by** the tester of the fixes to overload, a model. 9d7d5af has it too.

**How it showed.** Six peers run on three machines, two on each, under publishes. One is killed, and 5 s later another machine begins to lose datagrams of over 831 bytes.
Searches at the three sound peers then often stayed partial for as long as the line was bad. No answer was wrong. Now and then it took no death at all, which made the test's control fail.

**Causes.** The peers behind the bad line got sound holders suspended, until some range was served only from behind it. They did so in three ways.

1. *A stale pace.* The line turned bad in the middle of a flush, which one holder had answered and another had not. That flush gave a strike every 0.5 s, and three convict.
   No later flush showed the first holder's own fault, since all publishes were waiting. A build that logged its strikes showed this in all 5 of its wrong suspensions without a death.
2. *Two against one.* After a death, the machine's two peers were a range's only other holders. They got on well with each other, and both found the third late.
3. *A pace that crossed no line.* In such a range, the first holder timed the third against its neighbour on the machine.

**Fix.**

1. A flush gives a second strike only once a probe to the holder that set the pace has passed.
2. Judges that share one machine convict a holder elsewhere for its line only once they have passed a probe to another voter elsewhere, after the trouble began. That applies only if a third machine has a voter that is not suspended.
3. With three machines or more, a pace from the first holder's own machine gives a strike elsewhere only once a probe to the straggler has passed.

| real peers: runs that failed | before | after |
| --- | --- | --- |
| the test without a death | 1 of 24 | 0 of 64 |
| the test with a death | 5 of 8 | 0 of 8 |
| a short script without a death, which fails at any suspension of a sound peer | 3 of 50 | 0 of 80 |

**A wrong guess.** We first let a pace lapse when its setter fell behind with a later flush. There is no later flush, and the short script still failed in 6 of 50 runs.

**What remains.** With a death and a bad machine, only three of six voters get large datagrams. In the simulator, before the fix, no sound peer was then suspended, but in all 60 runs the bad ones went on serving, so publishes wait for them.
They are suspended far more often if datagrams of 1,100 bytes pass, so we think that the proposals do not fit. Even then, with a draft of the fix, 11 of 15 runs left a bad holder serving in some range.
A lone sound holder needs two voters on other machines to convict. Letting one of them be on its own machine brought that to 4 of 15. We left it out, since it ends neither case and could leave a range with one serving holder.
Two more cases have only two machines running: [after the third has died](bad-machine-after-a-lone-death.md), and [from the start](bad-machine-of-two.md).

**Cost.** While a holder is late with a batch, its first holder sends up to two probes a second to another holder. Where a round trip takes over 0.5 s, or under the third rule, a slow disk is found one strike later.
Under the second rule a verdict can wait up to 4 s for the next probe. No format or protocol changes.

**Tests.** We saw `BadMachine.ThatTurnsBadInTheMiddle…`, `…DoesNotOutvote…` and `…DoesNotTime…` each fail without its rule, and `Race.APaceGivesOneStrike…` without the first.
`…IsNoExcuseForASlowPeer…` requires that a slow peer is still suspended on one, two and three machines. The case with a death in `tests/system/test_bad_lines.py` keeps its mark, and may fail.
