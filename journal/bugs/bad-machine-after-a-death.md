# A bad line just after a death keeps searches at the sound peers partial

**Open. Found by** the tester of the fixes to overload, a model. 9d7d5af has it too.

**How it shows.** Six peers run on three machines, two on each, under publishes. One is killed, and 5 s later another machine begins to lose datagrams of over 831 bytes.
In 2 of the tester's 3 runs, searches at the three sound peers stayed partial to the end, up to 50 s later. In one of them a third of the publishes were `busy`. No answer was wrong, and either fault alone does no such harm.

**Cause: not established.** The run that passed had no range that was served by just the bad machine's two peers and one other. By reading, those two are the best pair in `Lateness::is_late`, since their messages never cross the line.
They would then find the sound holder slow, as [an earlier fix](bad-line-gets-sound-holders-suspended.md) foresaw.

**Not tried.** Letting no two peers of one machine convict a holder elsewhere. In a network of two machines, a slow peer would then often have no judges. A sound rule needs the other voters' word on whose line is bad, as `is_shown_late` takes it.

**Cost.** Nothing was changed.

**Tests.** `tests/bugs/test_bad_machine_after_a_death.py` is expected to fail in some runs. Outside the mark, it requires complete searches within a minute of the line's mending.
