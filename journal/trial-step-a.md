# The trial's first step: 3,000 peers on one computer

## The question

Do 3,000 real peers on 32 cores carry their share of the full load, with churn, a tenth cut off for 25 s and a machine lost? The released build
had stopped publishing at this size. No machines are rented until this holds: no wrong answer, 99.9% of requests succeed, the network heals, and processors are to spare.

The command is `machines.rehearsal --machines 25 --peers 120 --images-each 3 --main-seconds 200 --cut-share 0.12`, with the steps `found,preload,main,check,stop`.
Three of the 25 machines are cut off from second 105 to 130, and one is lost at 150. Nothing else runs on the computer.

## The first run, at `21c7121`: missed

| | calm | faulty |
| --- | --- | --- |
| searches complete | 99.94% | 98.55% |
| their p50 and p99, ms | 7.5, 29 | 16, 73 |
| publishes acknowledged | 99.49% | 92.07% |
| a peer's second: CPU in ms, datagrams | 4.8, 51 | 7.0, 71 |
| cores busy | 46% | 64% |
| busiest over mean: CPU, lookups, postings | 1.67, 1.64, 1.69 | 2.54, 4.61, 2.13 |

No answer was wrong, and the copies were back after 35 s. Nothing collapsed, but the [new door](pressure.md) refused users while a third of the cores were idle on average.
Its refusals account for about all the searches that failed, and most of the publishes. They came in the first 10 s of the load, for 20 s after the cut, and for 30 s after the heal.
As on [200 machines](two-hundred-machines.md), the heal cost more than the cut.

The vocabulary grew from 1,210 words to 5,228 meanwhile, since so small a collection nearly triples in one run.
