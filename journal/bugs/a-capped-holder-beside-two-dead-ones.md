# A capped holder beside two dead members holds up publishes for over 5 s

Open. `mosaic-stress lost_and_capped --peers 120 --machines 20` loses a tenth of the peers and caps one machine. From the start of the fault, the publish p99 was 5.4, 4.2 and 6.3 s on seeds 1 to 3. The limit is 5 s.

In one team a holder is dead, another is capped, and a referee is dead too. The capped referee looks like the start of an overload, which delays the verdict on the dead holder by 3 s.
Both are then voted out range by range, 4.4 s after the fault.

| tried | p99 on seed 1, s | `DeepQueues.AtAThirdOfTheMachinesSuspendFewHolders` |
| --- | --- | --- |
| A suspect that shows no queue gets only 1.2 s. | 5.6 | fails: seats change |
| It gets 2 s. | 5.4 | fails likewise |
| No verdict on a queued suspect while a referee is silent | 6.4 | passes |

Not traced: why another holder's verdict on the capped one, after 2.4 s, led to no suspension.
