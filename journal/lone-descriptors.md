# Finding an image by one exact descriptor

**Problem.** After a thousand further splits, an exhaustive search by one exact descriptor missed its image 2.7% of the time, though no posting was lost.

A publisher [files](filing.md) most postings in their code's heaviest word, which need not be its own. When that word splits, the posting follows
its code to the nearest successor. A later search weighs words by the new vocabulary, where that successor may weigh little. Publishers also
follow paths down to a chance of 1/25, and searches only to 1/16. Whole images never showed this: their anchors lie in their own words.

| option | cost | |
| --- | --- | --- |
| file every posting in its own word | 0.015 to 0.025 of [hard recall](one-look.md) at full size | not built |
| file postings anew in a split | the record's filing would change, and with it clean-up and repair | not built |
| **let the search follow fainter paths while its budget has lookups for them** | about 13 lookups for a lone descriptor | chosen |

An exhaustive search has a budget of about 500 lookups, which a few descriptors cannot spend. So it lowers the least chance of a path and the least
weight of a word, both up to eightfold. With about 30 descriptors or more nothing changes.

`recall_bench --grow --peers 12000 --half 1` grows about 5,000 words from one. For one posting of each image, it checks whether the plan for that code
asks the word in which the posting has come to lie. A holder that is asked always scans the code's home.

| splits since the filing | 30,000 synthetic images | 6,460 photographs among 16,000 images |
| --- | --- | --- |
| under 1,000 | 0.07% missed, of 13,144 | none of 9,721 |
| 1,000 to 1,999 | **0.31%** of 16,856 | **0.02%** of 6,279 |

The target was under 1%. The unit test splits every word once after the filing, and its mutation takes the widening away.
