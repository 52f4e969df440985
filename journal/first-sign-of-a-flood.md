# A flood's first sign, and signals that end with their queue

The rules are in [the door's entry](door-by-age.md#the-rules-in-070). They change [the door that reads ages](door-by-age.md).

## The problem, and how we knew

At ten times their capacity, 192 simulated peers on starved machines served 84 requests a second from the fourth second on, of a peak of 135. We printed each line's true queue beside the door's signals, five times a second.

| what we saw | cause |
| --- | --- |
| 470 ms of the flood got in | An age grows by under a second a second, and the door shed half only at 240 ms |
| The door stayed shut, and the level rose, for 2 s after the lines were empty | A shut door makes few datagrams, so old samples and reports were not replaced |
| Quick machines reported queues of a second, also on real peers | The late replies of one slow machine were most of the last seven senders |
| A machine with a second in its uplink was seen late | Only its own round trips told of that |
| 10 s after an overload the reach was 57 ms, for 3 | Paths to witnesses kept for 30 s what they had crept |

## What each step gained

`starved_10 --peers 192`, seed 1, with the peak fixed at 135 and a short warm-up. Each row adds to the one before, and is one run. Seeds differ by about ten points.

| | searches that got in at first | served from 3 s on | of the admitted | back after |
| --- | --- | --- | --- | --- |
| before (the whole row) | 471 | 62% | 96% | 5.2 s |
| requests wait while the last three requests were old | 218 | 68% | 95% | 6.1 s |
| a queue ends with two young datagrams, or 300 ms without a report; the ebb follows the strain | 245 | 71% | 93% | 4.4 s |
| the wait needs a surge; the line is judged by requests and a volley's quickest replies, by machine; lateness is told for 1 s | 155 | 81% | 88% | 3.8 s |
| a sender's way out is read from its datagrams' ages | 125 | 82% | 88% | 4.2 s |
| publishes bear more while any machine has a deep queue | 116 | 88% | 96% | 3.0 s |

The whole row on seeds 1 to 7, with a steeper last rule and before the doubt below, served 110 to 139 a second. That was 80 to 107% of each peak, with 98% of the admitted searches on six seeds and 94% on one.
**Compare rates, not shares:** the peak is measured through the door, and was 129 to 166.

## Wrong guesses

| we thought | what happened |
| --- | --- |
| A waiting search can look again every 10 ms | Nine doors in ten were holding, and half of the searches still slipped through a lull |
| Datagrams within a machine do no harm | They pass no line, so in a flood they come young and unthrottled. They hid the uplink's queue |
| The false queues did only harm | They had kept quick peers from holding inquests. `bench/starved.py` went from 0 to 346 suspensions. Doubting a verdict while several machines queue gave 0, 7 and 23, but 80 if that took 150 ms in place of 100 |
| A few swamped machines can make a peer congested | Its rechecks then earned nothing, and searches failed beside slow jurors. Now only the judging of members heeds them |
| The level can rise from a queue of 50 ms | Paths that grew by 120 ms refused 3 to 6% of the publishes of four real peers. The first 50 ms are now doubted in the strain too |
| The divisor can grow equally fast under any long queue | A load just over the capacity was cut to a quarter |

## What is left

- [The first 2 to 3 s](bugs/a-floods-first-seconds.md). Machines that reads already avoid see no surge.
- Among 12 peers publishes get 9% of what is served in a flood, of which they are 17%. They had 13%.
- At twice the capacity the level overshoots by a step, and takes 5 s to come back.
