# How many words, and when they change

From 96 peers on, words have since become [longer](one-look.md#fewer-words-or-siblings-at-one-team).

**Problem.** Long or hot words bury their holders, but every border costs recall and every move costs publish CPU. The
starting design's model set both limits at a third of the mean peer: the busiest of 60,000 peers then has 1.7 times the
mean, and 12 times the lookups without splits for traffic. Its retrieval runs gave recall 0.971 with 4,000 words and 0.934
with 320,000. We kept the third. The measured results are in `vocabulary-checks.md`.

## The mean must be fresh

The first bulk load of 64 peers ended with 442 words, and then spent minutes merging (355 after three). The limit came
from the DHT's mean, whose samples are up to 30 s old, in a network that was 60 s old. A split is a ratchet: any moment of
underestimate leaves eight words. Now a holder polls 24 peers just before it splits. The same load ends with **175 words**,
and the busiest peer has 1.29 times the mean postings instead of 1.23. A poll costs nothing when no list is near its limit.

## Fanout

Share of true descriptor pairs that land in one word, on real SIFT without drift (`experiments/border_merges.cpp` with
other fanouts, 3 seeds), and the words that result:

| limit | 2 ways | 4 ways | 8 ways |
| --- | --- | --- | --- |
| 314,000 | 0.820 (8) | 0.764 (16) | 0.811 (15) |
| 157,000 | 0.757 (17) | 0.739 (23) | 0.677 (59) |
| 78,000 | 0.687 (34) | 0.668 (54) | 0.667 (64) |
| 39,000 | 0.627 (71) | 0.619 (101) | 0.634 (125) |
| 20,000 | 0.574 (137) | 0.555 (217) | 0.527 (435) |
| 10,000 | 0.520 (275) | 0.516 (376) | 0.507 (524) |
| moves a posting | 1.2 to 1.5 | 0.6 to 0.8 | 0.3 to 0.7 |

Eight ways is lumpy: siblings reach the limit together, so the word count jumps by up to eight. I expected four ways to be
clearly better for that reason, but it gains 0.007 on average for half as many moves again. Two ways gains 0.027 for three
times the moves, and a deeper descent. We kept eight.

I first reasoned that a huge list needs no wider split: the copy runs in hash order, so successors would split while
still filling and most postings would move once. A real 20-million list showed otherwise. The frozen list and its copy both
count towards the mean, so the limit rose during the move, and the successors stood at 2.1 million unsplit, all due to move
again. A list now splits into as many parts as put each at 0.4 of the limit, from 8 to 64.

The same rule fits a new network's first split to its size, if it ignores the floor of 4,000. Before that, 16 peers ended with
15 to 72 words by chance, and recall differed by 1.5 points; since then they have had 30 in 13 runs of 13. At 64 peers, one split
into 64 left words so near the limit that 27 split again (253 words), so a wish for over 64 parts is divided by eight. That gives
about 180, but still anything from 105 to 311, since a poll of 24 peers is noisy while only four hold data.

## Who decides a merge

| option | trouble |
| --- | --- |
| each small word looks for partners | rivals choose overlapping groups; an empty word has no entry, so no holder knows that it is theirs |
| **the first holder of the retired parent** | none: it stores the parent's fate anyway, and there is one for each family |

All successors merge into one pool, whose id follows from the parent's plan, so a merge that is cut short is taken up later
with the same result. A family must fall to 3/4 of the limit before any merge, and a pool is filled to 1/2, so neither
undoes the other. Splits for traffic and merges both look at the busiest single holder, because readers prefer near holders
and the first may see none of the traffic.

## Mistakes

- The first floor for "hot" was 100 lookups a second. At full size the mean peer serves 11, so nothing would ever have
  split for traffic. The floor is now on the whole network's rate.
- Stripes go by image, so one image with more identical codes than the limit would have been striped for ever.
- The audit reported one copy for two of 51 fresh images while ranges were moving. Holders between two epochs do not
  answer, and it counted them as empty. It now asks again.

## The table's size

`experiments/vocabulary_size.cpp`, random centres, CPU time on a busy machine:

| words | memory | a posting's word | word, margin and second word |
| --- | --- | --- | --- |
| 64 | 10 KiB | 0.13 µs | 0.25 µs |
| 4,096 | 0.34 MiB | 0.30 µs | 0.59 µs |
| 250,000 | 20.8 MiB | 1.3 µs | 2.3 µs |

That misses the 19 MiB of the design; 17.4 MiB are centres. The design also dropped the centres of splits that have
merged again. We do not, since gossip reconciles by comparing bytes, and a split that came and went costs about 1 KB.

## The rules in 0.7.0

### When words retire

A word has two **limits**, on its postings and on its lookups. Each is a share of what the mean peer stores or answers. So the number of words follows
the number of peers, however many images there are: a few for each peer, or about two for each [team](one-balancer.md#teams) in a large network.
More would cost [recall](calling-the-roll.md#how-much-a-search-asks), because an edit can push a descriptor across a border.

| rule | when | a posting goes to |
| --- | --- | --- |
| split for length | the list reaches the limit, or is a large part of an overfull team's postings | the nearest of several centres, trained on the list |
| split for traffic | lookups stay over the limit, and the holders are far busier than the mean peer | the nearest of 8 to 64 centres, trained on the lookups |
| set apart | the list reaches the limit, and is nearly all one code | one of two words: for the codes close to that one, and for all others |
| stripe | the same, in a word that has already been set apart | one of several **stripes**, chosen by its image |
| merge | a word's successors have together stayed well below both limits | one word, their **pool** |
| border merge | the list reaches the limit, and much of it lies along the border with one neighbour | a successor of the two words, which split together |

- In a large network, every split is news for many. From 500 peers on, holders with under 200 lookups a second therefore split no word and move no range for traffic, however far they are above the mean. That rate falls with the square of the size: to 8 a second among 100 peers.
- The busier the holders, the sooner a word splits: within a second if it swamps them. Merges can wait, and among 60,000 peers take half an hour.
- No split helps if most lookups are for one code. The word's range then gains holders instead.
- A lookup in a striped word asks every stripe, so a search [prunes](../docs/searching.md#partial-answers) such words where it can.
- Nothing splits during a [mass outage](partitions.md#partitions), when loads mislead and repairs need the lines. Only a fixed `--split-at` still applies.

| peer option | effect |
| --- | --- |
| `--split-at POSTINGS` | fixes the length limit |
| `--no-adapt` | splits no word for traffic, and [moves no range](one-balancer.md#the-rules-in-070) for its load |
| `--no-border-merges` | keeps old borders |
| `--freeze-vocabulary` | starts no handover, but finishes those under way |
| `--handover-rate POSTINGS` | what one peer copies a second; 400,000 by default |

Give all peers the same options. Differing ones are safe, but one peer may undo what another did.

### Seeding a network

From one word, the first publishes all go to four peers. A large network can instead start with another's vocabulary:

```sh
mosaic words --peer http://old-peer:7101 --export seed.words
mosaic words --peer http://new-peer:7101 --import seed.words
```

Without another network, `mosaic load seed seed.words --copy-set DIR --images N --for-peers PEERS` trains one on a
[collection](../docs/testing.md#clusters-and-load). It also spreads the words evenly over that many peers' teams, which spares a new network most of its moves.

Each imported plan goes through an ordinary handover, so importing is safe at any time. A word that already has a plan
keeps it, so import before the first word splits. A file whose plans would lead from a word back to itself is refused.
Imported words split like any other, but never merge for being empty.

### Limits

- Retirements are never forgotten. Each takes about 100 bytes of a peer's memory, and a split 500 more of its `vocabulary` file.
- A lookup in a word that is being handed over takes two rounds. So does one in a retired word, until the asking peer has the news.
- A word that has split for traffic stays split while it is still much asked, or while the whole network is nearly idle.
- Only siblings merge, and not those that a border merge has joined to a neighbour. So a vocabulary of many short words stays that way, and its searches need more breadth, such as `max_words=200`.
