# Spares that draw moves, and grades that excuse too much

Three faults showed when [grades](grades.md) began to spare holders in an overload. All figures are single simulated runs, with 128 peers on 16 machines unless it says otherwise.

## Ranges moved with nobody to take them

After an overload, and soon after a founding, teams asked for offers and traded ranges, because they believed in a newcomer. We guessed at one cause, and there were three.

| cause | cure | gain |
| --- | --- | --- |
| Founders' first heartbeats said that they had no range, and those samples lived for 90 s. Many peers took the mean for 2.2 ranges, where it was 8. | An empty peer counts only from 2 s after all ranges have routes. Not sampling until then was tried first, and did nothing alone. | Nearly all 128 had passed for newcomers somewhere, and now four do. |
| Those four are real: the deal left out one team. While they were heard of, any team above the mean gave ranges to any other. | A move that only a newcomer has called for must go to one. | No moves from 1.23 or 1.29 times the mean. |
| They fit no team, so each look was in vain. The rests between looks began anew whenever a sample came or went. | After the founding or such a look it takes four sampled newcomers, more peers, or 160 s. | Offers fell from 1.0 to 0.3 datagrams in a peer's second under load, and from 0.28 to 0.16 afterwards. |

The offers were measured with a harmless excess of bytes four times as large at this size, which is not kept: it only postponed the moves.
Teams really do reach 1.3 times the mean as images come, in a calm run too, so `DeepQueues` lets the balancing finish first.

## A grade excused a stalled disk for ever

While many machines lag, a graded suspect was excused until its heartbeats took 5 s. One whose disk has stalled answers them at once, so its team's writes waited for good.
Now the probe of a doubted verdict outlasts its inquest, and the excuse ends after 5 s without any echo, however late. A first try counted only the echoes that an inquest saw,
and so suspended the holders behind a steady queue of 800 ms, for eight seeds of eight. A second kept every probe open, and among eight peers two slow ones were then not both suspended in time, for 6 seeds of 36. With five machines that lag by 30 ms:

| suspended after | before | after |
| --- | --- | --- |
| a paused peer (0.8 s where none lags) | 2.5 s | 2.5 s |
| a stalled disk on another machine | 3.2 s | 3.2 s |
| a stalled disk on one of the five | not in 20 s | within 10 s |

The first row is the price of doubting a first verdict, and a large network always pays it. A queue that begins looks just like a stall until its grade comes, which takes about a second.

## Clean-ups crawled under steady queues

The one clean-up that a held-back peer runs paid for its first tries from the retry account, which gains half a message a second. Among four peers, the eleventh took 5 s where the others took a half.
Whether a takedown of 40 ended in 20 s thus hung on how its keys fell. Urgent background work has its own pace, so now only its retries pay.

## Two more that other draws showed

- An empty spare seems to fit any team, so one with a tenth of the capacity was given a single copy, and could take no more. Now it gets none unless the giver is too full.
- A range that lacked an area tried only its best candidate, and stayed without a copy on one continent if that did not widen it, as happened for three of ten seeds with 128 peers. Now it tries all.
