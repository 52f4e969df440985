# A capped holder beside two dead members holds up publishes for over 5 s

Open. `mosaic-stress lost_and_capped --peers 120 --machines 20` loses a tenth of the peers and caps one machine. From the start of the fault, the publish p99 was 5.4, 4.2 and 6.3 s on seeds 1 to 3. The limit is 5 s.

In one team a holder is dead, another is capped, and a referee is dead too. The capped referee looks like the start of an overload, which delays the verdict on the dead holder by 3 s.
Both are then voted out range by range, 4.4 s after the fault.

| tried | p99 on seed 1, s | `DeepQueues.AtAThirdOfTheMachinesSuspendFewHolders` |
| --- | --- | --- |
| A suspect that shows no queue gets only 1.2 s. | 5.6 | fails: seats change |
| It gets 2 s. | 5.4 | fails likewise |
| No verdict on a queued suspect while a referee is silent | 6.4 | passes |

Traced since: the inquest into the dead holder allowed six times the capped referee's round trip, and so found nothing. It now overlooks one queue unless the suspect has shown one too. Seeds 1 to 4 then gave 5.6, 4.7, 3.7 and 3.6 s.
What is left is about 3 s until a capped holder is suspended, and the fence of the longer lease that its queue has made it ask for.
