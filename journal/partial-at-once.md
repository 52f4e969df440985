# Answering `partial` without the wait

## The problem

With a third of 120 peers off, some ranges lose their quorum, and nearly every search needs one of them. Each search asked their holders again and again until its round ended: p50 1,418 ms, p99 2,202.
A holder declines in the same way for the moment of a change of epoch, and then waiting is right.

## Options

| option | why it lost |
| --- | --- |
| Give up after one refusal from each holder | Every change of epoch would make searches partial. |
| Give up on a range whose holder has declared itself `stalled` | The flag is the peer's, and its other ranges may work. It is also seconds late when the range recovers. |
| Remember stuck ranges at the asker | Among 60,000 peers each coordinates a search in 12 s, and seldom meets a range twice. |
| **A holder says that it has had no lease for 3 s. A read ends once each holder has said so or is listed as gone** | Chosen. Every search still asks, so the first one after the recovery is complete. |

Only the last was built. Publishes and other reads wait as before.

## What went wrong

`LostQuorums.MakeSearchesPartialWithoutAWait` still had a p90 of 2,000 ms, the whole deadline.

- **A wrong guess.** A holder counted as gone only 5 s after the asker had heard so, and I blamed that delay. The delay is now dropped once another holder has vouched that the range is stuck, but the p90 stayed.
- **The cause.** A search reads a record again if its round ended first. It took a read that had given up for one of those, and repeated it until the deadline. Printing each read that met its deadline showed sessions that were 3 ms old.

## Figures

`bench/outages quorums`: 120 real peers on four cores, one run, with every answer checked.

| | complete | p50 | p99 |
| --- | --- | --- | --- |
| calm | 221 of 221 | 6 ms | 37 ms |
| the first 20 s without a third | 18 of 297 | 14 ms | 2,008 ms |
| the next 20 s | 0 of 304 | 11 ms | 21 ms |

Searches still wait in the first seconds, until the dead have been reported.
