# Border merges

**Problem.** Borders are trained on the postings of their day. A cluster that arrives later can straddle one, and then
an edit easily pushes its descriptors into the other word. The starting design measured 0.964 recall with old borders
kept, against 0.971 without drift, and proposed merging such neighbours. It did not say how to recognise them.

**Signal.** When a word is due to split, its holder already has a sample. Quantizing it gives each code's margin and the
word beyond. If more than some share lies within one code step of a single neighbour, the border is crowded.

**Experiment.** `experiments/border_merges.cpp` grows a vocabulary with the real policy from 1.9 million postings that
arrive in ten eras; means of 6 seeds. *Same* is the share of true descriptor pairs (a hard edit's and its original's) that
land in one word. It is far less noisy than recall, which needs only a few pairs an image. *List* is the mean length of
the word that a query meets, and *moves* is how often a posting is moved.

Real SIFT descriptors, where each era brings 10 of 100 k-means clusters; split at 100,000:

| | words | same | list | moves |
| --- | --- | --- | --- | --- |
| no drift | 64 | 0.665 | 32,000 | 0.48 |
| frozen after one era | 8 | 0.822 | 276,000 | 0.05 |
| splits only | 63 | 0.658 | 37,000 | 0.47 |
| always merge | 47 | 0.680 | 50,000 | 0.63 |
| merge at 5% | 57 | 0.670 | 45,000 | 0.58 |
| **merge at 7%** | 59 | 0.665 | 42,000 | 0.50 |
| merge at 10% | 64 | 0.658 | 37,000 | 0.49 |

The same with tight synthetic clusters (a real descriptor plus noise), and with real ones split at 10,000, as *same*
and *moves*:

| | 40 tight clusters | 100 tight clusters | real, about 600 words |
| --- | --- | --- | --- |
| no drift | 0.927, 0.40 | 0.963, 0.50 | 0.507, 0.39 |
| splits only | 0.669, 0.59 | 0.790, 0.58 | 0.482, 0.47 |
| always merge | 0.734, 0.84 | 0.831, 0.83 | 0.488, 0.74 |
| merge at 5% | 0.723, 0.74 | 0.824, 0.79 | 0.485, 0.63 |
| **merge at 7%** | 0.731, 0.70 | 0.811, 0.67 | 0.481, 0.53 |
| merge at 10% | 0.730, 0.71 | 0.798, 0.64 | 0.483, 0.47 |

**What it shows.**
- I expected border merges to win back most of what drift costs. With tight clusters they win back 12 to 24% of it.
  One merge removes one border, and a new cluster is usually cut by several, at several levels.
- On real SIFT, drift costs little to begin with. The gain in the first table comes with longer lists, so a higher limit
  might have bought the same. At 600 words there is no gain.
- The number of words matters far more than their age: 8, 64 and 521 words give 0.82, 0.67 and 0.51.

**Choice.** 7%. Without drift it fires on fewer than one split in eight, where 5% fires on over a third and costs up to 46%
more moves. It keeps most of the gain on tight clusters, such as a new logo or template.

Merging and then letting the union split would move every posting twice, and train on whichever list arrived first. So
the holder trains one split on samples of both words and has it saved for the union *before* either merges. The copier
then follows both plans in one step.
