# Two peers behind a bad line get a sound holder suspended, once the third machine has died

**Fixed. Found by** the tester of the fix for [a bad line after a death](bad-machine-after-a-death.md), a model. The build before that fix has it too.

**How it showed.** Five peers run on machines a, a, b, b and c, under publishes. The one on c is killed, and 5 s later b's line begins to lose datagrams of over 1,100 bytes.
Each range that a, b and b served ended up served by b alone, and all 60 searches at a, from 20 to 50 s later, were partial. The tester did not look for wrong answers.
It failed in 10 of the tester's 10 runs, and in 5 of 7 with three peers on a. Two runs each passed without the death, with a sound line, and with a second peer on c.

**Cause, from reading the code.** `may_be_fault_of_judges` makes the two on b pass a probe first only if a third machine has a voter that is not suspended. The dead peer is suspended.

**A failed attempt.** We let a suspended voter count as the third machine, provided that the judges have some other voter elsewhere to probe.
In the simulator, a sound peer was suspended for all 6 seeds without that, and for none in 60 s with it. One slow peer was still suspended.
But the rule binds both sides. The sound peers on a can probe only b's other peer, so they no longer convict either, and the network ends in [the other bug of two machines](bad-machine-of-two.md).

| real peers on a, a, a, a, b, b and c, in 5 runs of 55 s each | as it is | with the attempt |
| --- | --- | --- |
| ranges that b still served at the end, of 16 | 2, by itself | 11 to 14, beside a |
| runs with partial searches | 5 | 0 |
| runs in which every publish was `busy`, with a deadline of 2 s | 0 | 5 |

With two or three peers on a, in one run each, searches became complete, and publishes were `busy` either way.
We left it out, since it stops all publishes where many succeed now, even when no range is served by a, b and b.

**Fix.** Without a third machine, judges that share one convict without a probe only if they have most of the votes. That is half of [the rule for two machines](bad-machine-of-two.md).
With a, a, b and b nobody is suspended. Searches are complete, and publishes wait for the line, as the floor of two machines requires anyway.

**Test.** The first of `tests/system/test_bad_lines.py`, which had failed in 5 runs of 5, and now passed in 4 of 4.
