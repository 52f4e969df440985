# Lines with short buffers: losses from gaps in the numbers

## The problem, and how we knew

`mosaic-stress short_buffers_3 --peers 12` gives each peer a line of 1 MB a second that queues for 40 ms at most. A second reader of [the door](door-by-age.md)'s tests, a model, had missed such a line.
It overflows before its queue is long, and 40 ms pass for distance. Holders were suspended for their losses, their returns filled the lines further, and service was not back 35 s after a flood.

A reply leaves as one burst, and those of several holders together are longer than the buffer, so their ends are lost. Asking for the missing end took the usual load from 75% of searches complete to 100%.

## First tries: counting the calls that needed a resend

| | served a second in the flood, by seed |
| --- | --- |
| 0.6.0 | 32, 13 |
| the new door, by ages alone | 1.7, 1.7 |
| and a queue counts tenfold while over 15% of the calls lose a datagram | 17, 17, 14 |
| the same, after later changes to suspensions and the ebb | 5, 15, 7 |
| only while most searches are late too, and up to 100 ms | 5, 16, 5 |
| the same, with records on hearings, so that they all come at once | 2, 0.5 |
| and a message of several datagrams is finished, though its call is hedged and not resent | 2, 2 |
| and losses raise the strain by the searches' lateness | 11, 23, 4 |
| the same as a queue, which also stretches the wait before a hedge | 24, 28, 31 |
| the same, twice as strongly | 9, 39, 53 |
| the last but one, with grades and one request for a missing end after each progress | 11, 42 |

**Why it failed.** A loss counted only once a resend had mended it. In an overload resends are not paid for, or are lost too. While 20 to 30% of all datagrams were lost, only a tenth to a quarter of the peers knew of it.

## What we chose

Each datagram has a number for its pair of peers, so the receiver sees every gap, for no byte and no message. That share follows the load: 3% when calm, 7% at the capacity, and 20 to 45% in the collapse.

| the strain is | served a second, seeds 1 to 3 | of the admitted searches | epochs |
| --- | --- | --- | --- |
| the share lost, over 7% | 69, 70, 69 | 99% | 0 |
| the same, but at most half the searches' lateness | 55, 45, 38 | 86 to 90% | 20 to 62 |
| over 6%, and at most their lateness | 62, 79, 69 | 97 to 99% | 0 to 30 |
| the share lost in runs of three or more, over 2.5% | 64, 62, 62 | 99% | 0, 0, 33 |

The first would shut the door for good on lines that merely lose a tenth. Chance seldom takes three in a row, so the last does not. But in a large network most pairs exchange single datagrams, and show no runs.
So **the second and the last both count**, and the last only as far as searches take a third of what they bear.

## Wrong guesses

| we thought | what happened |
| --- | --- |
| Ages tell an overflow from mere loss | They exceeded the reach by 0.1 ms on average, and by nothing once it had crept. With that condition four of six runs collapsed |
| A gap is a loss | Bursts overtake each other, and six calm peers refused searches. A gap now counts only from the second reading on |

## The same gaps name a lossy holder

An inquest sends one probe, which gets through a line that loses a fifth in two tries of three. An echo now counts for nothing while its sender alone has four gaps among its last 32 numbers, and small networks read elsewhere from two gaps on.
The search p99 of `loss_20 --peers 12` was 1.4 to 1.7 times the calm one on three seeds. With the first rule it was 1.0 on four seeds of six, and with both on five.
