# A trial at full density

## The question

No whole network has held the 6,700 images a peer that the full size calls for. Do repairs of 1.5 GB, splits of lists of millions and restarts hold up under load, and what is the recall among 2.7 million images? That takes 600 GB, so one computer cannot say.
[The manual](../docs/load.md#at-full-density) has the steps.

## Choices

| | chosen | why |
| --- | --- | --- |
| machines | 40, with 10 peers each | They then hold 15 GB each, and need half as much again for uneven peers, merges and repairs. |
| the preload | through the network, from two peers of each machine | Segments written offline would show nothing of the writes. Each of those peers is [its own hub](bulk-loads.md). |
| its length | in stages, with a limit on the time | Its rate can only be guessed, and a smaller collection still answers most of the question. |
| photographs | published first, and asked for alone and at the end | The difference is what the synthetic strangers cost. Real ones would cost more. |
| the split | by starting the peers again with `--split-at` | No command splits a word, and an imported plan would need a training of its own. |
| "nothing is lost" | the lists' lengths against the acknowledgements, and a sample of audits | Auditing all would take hours. A publish that was not acknowledged may be finished later, so the count has a window, and could miss a loss that is smaller. |

## Rehearsal

40 stand-ins for machines, with 400 real peers of 30 images each, on four cores of a busy computer. One run, which shows only that the steps work.

| | |
| --- | --- |
| two machines are lost | repaired after 29 s, moving 0.12 GB for the 0.13 that they had |
| the longest list splits, and two holders are lost at 32% | retired after 28 s, at a rate that makes it last 20. All searches were complete, and 94% of the publishes |
| all restart, with nothing cached | ready after 13 s |
| postings | 3,873,454, of 3,871,954 acknowledged and 3,873,754 sent, in 4.002 copies |
