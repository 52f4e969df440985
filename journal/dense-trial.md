# A trial at full density

## The question

No whole network has held the 6,700 images a peer that the full size calls for. Do repairs of 1.5 GB, splits of lists of millions and restarts hold up under load, and what is the recall among 2.7 million images? That takes 600 GB, so one computer cannot say.
[Another entry](unattended-trial.md#at-full-density) has the steps.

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

## The trial

40 virtual machines of eight cores ran a5b7b611, with an MTU of 1,500. It is one run, and cost 102 core-hours. [The summary](experiments/dense_trial/summary.txt) is whole.
**Nothing was lost and no answer was wrong.** The lists held exactly the 807,328,470 acknowledged postings, and 9,879 audits found their copies.

| | |
| --- | --- |
| 2.68 million images, 569 GB | loaded in 5 minutes, at 8,200 to 9,000 a second. An image took 9.8 ms of the peers' CPU at first, and 13.8 at the end |
| hard recall@1 of 830 photographs' descriptors | 0.989 alone, and 0.983 among the synthetic images |
| that of 4,000 synthetic images | 0.971, with no false alarm |
| 20 peers with 29.4 GB are lost | repaired after **68 s**, for a target of 60, moving 28.1 GB |
| a list of 7.9 million splits, and two holders die at 31% | retired after 28 s |
| all restart, with nothing cached | the last is ready after 2.6 s, having read 1.06% |
| most private memory | **70 MiB** in the load, and 55 when calm, for a target of 64 |

| a search: ms until, median / p99 | just loaded | calm | two machines lost | splitting | nothing cached |
| --- | --- | --- | --- | --- | --- |
| first lookups sent | 1.5 / 7.0 | 1.4 / 4.3 | 1.4 / 4.5 | 1.2 / 7.4 | 1.3 / 6.5 |
| half answered | 5.5 / 22 | 4.7 / 14 | 5.0 / 14 | 5.0 / 31 | 8.9 / 183 |
| 90% | 7.9 / 27 | 5.9 / 15 | 6.4 / 17 | 6.6 / 37 | 25 / 225 |
| the last | 12 / 37 | 8.1 / 18 | 9.6 / 22 | 10 / 50 | 47 / 557 |
| answered | 13 / 41 | 9.5 / 24 | 11 / 28 | 12 / 67 | 51 / 720 |
| complete | 100% | 100% | 100% | 100% | 99.4% |

In the load the median machine computed for 19 to 30% of its time, was in the kernel for 12 to 13% and in tunnels and generators for 13 to 14%, waited for its disk for 4 to 5% and was idle for 31 to 42%. We did not measure the bare floor here.

## What it showed

- **Tidying did not end.** Half of the machines were done after 18 s, but over a tenth were not within the step's time. Searches were quick all the same.
- **Cold searches are slow for their first 20 s,** and wait for disks.
- **4.11 copies** were there at the end, so some surplus ones had not yet been dropped.
- [The extrapolation](density.md) has no row for this size, so recall is compared only loosely. It gave 0.916 for synthetic images at 400 million. The photographs here hid among synthetic strangers, which are easier than real ones.

Ten million images were not tried, since the budget was nearly spent.
