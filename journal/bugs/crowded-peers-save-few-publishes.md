# A large network that is short of processors saves few publishes (not fixed)

**Found by** runs of 4,800 real peers on 32 cores, which also ran the load generator. Of the searches, 7 to 8% were complete, no publish was saved, and the p99 was 16 to 27 s.
[The pressure](../pressure.md) has the earlier attempts.

## The same crowding on eight cores

Each core ran 150 peers, without region labels. Each block is one run, with spells of 10 to 20 s, and the load is a multiple of the peers' share. Other programs used the machine's other cores and its disk.

| run | load | searches complete | publishes saved | search p99, s | the generator sent late, p99, s |
| --- | --- | --- | --- | --- | --- |
| 0.5.0, 1,200 peers, the generator on their cores | 1 | 100% | 100% | 0.06 | 0.01 |
| | 2 | 99.9% | 99% | 0.68 | 0.55 |
| | 4 | 99.6% | 89% | 16.6 | 16.4 |
| | 0.5 | 100% | 100% | 0.04 | 0.01 |
| ffe5ac53, the same | 1 | 87% | 38% | 5.5 | 4.9 |
| | 2 | 75% | 17% | 17.0 | 16.6 |
| | 4 | 64% | 13% | 35.0 | 34.7 |
| | 0.5, twice | 100% | 90%, then 100% | 0.1 | 0.02 |
| ffe5ac53, 1,050 peers on seven cores, the generator on the eighth | 1 | 77% | 26% | 0.9 | 0.002 |
| | 4, twice | 22%, 23% | 4%, 5% | 1.0 | 0.002 |
| | 0.5 | 100% | 90% | 0.2 | 0.001 |
| 0.5.0, the same | 1 | 100% | 100% | 0.05 | 0.001 |
| | 4, twice | 86% | 12%, 15% | 0.6, 0.7 | 0.002 |
| | 0.5 | 100% | 95% | 0.05 | 0.001 |

- **The long waits are the generator's.** Its two threads compete with hundreds of peers, and a wait counts from when the request was due. A starved generator also offers less than it should, which flatters the shares.
  `bench/overload.py` keeps cores for it.
- **With a core for the generator, nothing collapsed at this size.** Every request was complete or `busy`. The slowest complete search took 1.2 s, and the slowest saved publish 3.4 s. The generator does not time refusals.
- **Publishes get little.** At four times the share, about 80 searches and 6 publishes a second got through. The door refused all but 9 of the 5,393 `busy` publishes,
  since `Pressure::on_publishes` is at least twice the pressure on searches. So a quarter of the searches means at most a sixteenth of the publishes. Some were still refused for about 5 s after the load fell.
- **Confirmed lookups bring the overload at under half the load.** Without region labels, lookups are now [confirmed](../juries.md). That was about 680 datagrams a search, beside 240 of reads, and 55 to 65% of all datagrams.
  The number hardly grows under overload, so it is a cost and no feedback. Resends and hedges were under 1%. We did not run ffe5ac53 with region labels, so other changes may have a part.

## A network that 0.5.0 carried

750 peers on eight cores are as crowded as 3,000 on 32. In two spells at their share, 0.5.0 completed every request, with a search p99 of 38 and 26 ms.
ffe5ac53 completed 99.8 and 99.6% of searches, with a p99 of 289 and 230 ms, and saved **87 and 90%** of publishes.

Then 3,000 peers ran on 32 quiet cores, which the generator shared. Each version had one run of two spells.

| | 0.5.0 | 32ec7dba |
| --- | --- | --- |
| publishes saved | 100%, 100% | 71.7%, 53.1% |
| searches complete | 100%, 100% | 99.4%, 99.2% |
| search p99, ms | 63, 22 | 280, 1,131 |

So the smaller run had flattered the loss. Both fail the check, 0.5.0 by one spell's p99 alone. No run had confirming turned off, so its part is inferred from the datagrams.

A later run, at f1980d93, completed every search with a p99 of 149 and 179 ms, and saved 93.8% of the publishes in both spells. Nothing that searches or publishes always do had changed, so take that for the spread between runs.

## What is left

No fix was tried. The collapse of 4,800 peers did not show among 1,200, and it is not traced. Repeat it with cores for the generator.
