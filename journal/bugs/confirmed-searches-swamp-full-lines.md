# Confirmed searches swamped full lines, and the door did not notice

**Found by** `TwelvePeers.TenTimesWhatTheLinesCarry`, once searches [were confirmed again](../confirming-again.md). It must keep 80% of the peak goodput.

**Cause.** A confirmed search passes twice as many queues, and its small datagrams are lost at the fullest line. The congestion read 3 to 20 ms while searches missed their 2 s,
since only a few lines were full, and steadily. The flood's first half second also let in more than the lines could hold, which cost the next three.

Each change draws the run anew, so one seed says nothing. These are `mosaic-stress line_overload_10 --peers 12`, with [the quicker ebb](publishes-stay-refused-after-a-flood.md).

| we tried | seeds that keep 80% | worst, % |
| --- | --- | --- |
| nothing | 12 of 24 | 14 |
| confirmations earn no retries, and pay for each repeat. We took them for the amplifier | 0 of 8 | 1 |
| their repeats are free | 17 of 24 | 33 |
| hedges wait twice as long | 18 of 24 | 41 |
| both of those | 3 of 8 | 43 |
| the latest round trips always count at the door; or half the queue for each search | 4 of 8 each | 74; 61 |
| the pace ignores control messages. We guessed that confirmations hid the lookups, but five seeds did not change at all | 5 of 8 | 70 |
| **A.** while searches are refused, one that took over 1 s keeps the peer to four | 13 of 16 | 74 |
| the same from 0.5 s | 10 of 16 | 64 |
| A, and for 30 s no surge beyond four; and with free repeats | 12 of 16; 14 of 16 | 52; 67 |
| A and **B.** a voter's answer also serves all earlier rounds | 11 of 16 | 71 |
| A, B, and rounds gather for up to 40 ms | 3 of 12 | 59 |
| A, B and **C.** for 30 s no surge beyond two | 16 of 16 | 85 |
| the same, but a few searches that nobody joins at the door get in after their wait | 10 of 10 | 98 |
| **the same, but all get in unless their number is still growing** | **10 of 10** | **96** |

C alone refused an ordinary search 9 to 19 s after the flood, in 3 of 24 runs of the two rows of overload. The next form [refused harmless bursts](wary-door-refuses-a-burst.md). With the last, service was back within 2.7 s in all 16.
C was not tried without B.

**Cost.** For 30 s after a peer was swamped, a burst there runs two searches at once, and the rest wait up to 0.2 s. The first flood after a long calm costs as much as before.

**Tests.** The row, unchanged. `AdmissionTest.SlowSearchesBesideRefusedOnes…` and `ConfirmationRules.AVotersAnswerServesEarlierQuestionsButNoLaterOne`, with the mutation `vouching-serves-later-rounds`.
