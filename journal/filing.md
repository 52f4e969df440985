# Filing postings where searches will look

## The problem

A code's own word is found by taking the nearest centre at each split. In a deep vocabulary that often ends far from the
code, beside a border that an edit will cross. A search already weighs several words for each descriptor, by the chance of
each path and the distance to its last centre. For 43% of a photograph's codes the heaviest is not the own word. So a posting
could go where its copies will ask first. A prototype promised 1 to 5 points of recall for that, but it placed every posting
by the final vocabulary, and had nothing to finish, audit or remove.

## What each change gains

Hard recall@1 from `recall_bench --grow --half 1`, with 50,000 images and the words of 60,000 peers. The vocabulary grows as the
images come, so most postings were filed by an earlier one. *Other edits* are four kinds that nothing was tuned on. Each figure
is one run, and grows its own vocabulary. Standard errors are 0.003 to 0.004 for photographs (3,228 queries), 0.005 for other edits
(1,613) and 0.003 for synthetic images (8,000). `experiments/filing_variants.diff` has the variants.

| a search asks 190 words, the default | photographs | other edits | synthetic |
| --- | --- | --- | --- |
| own words | .964 | .962 | .944 |
| **heaviest words, anchors in their own** | .966 | .962 | .959 |
| 200 postings of 300, by chance times weight | .962 | .958 | .947 |

| a search asks 160 words | photographs | other edits | synthetic |
| --- | --- | --- | --- |
| own words | .962 | .959 | .938 |
| **heaviest words, anchors in their own** | .963 | .957 | .951 |
| the same, anchors in both | .964 | .960 | not run |
| 200 postings of 300, by chance times weight | .958 | .960 | .934 |

| a search asks 128 words | photographs | other edits | synthetic |
| --- | --- | --- | --- |
| own words | .950 | .954 | .919 |
| **heaviest words, anchors in their own** | .959 | .952 | .939 |
| the same, no anchors | .960 | .958 | not run |
| 200 postings of 300, by chance | .953 | .947 | .908 |
| 200 postings of 300, by chance times weight | .955 | .955 | .922 |

On synthetic images filing is worth more than 30 further words, a sixth or a fifth of a search's datagrams, and it is what reaches 0.95.
On photographs it is worth nearly as much at 128 words, but from 160 on the gain is within the noise, and on other edits we saw none.
That is less than the prototype led us to expect. False copies stayed within 0.0015 of those with own words. We kept it for the hardest traffic.

We chose the rules on the other half of the queries, with an earlier search of 128 words and splits of 8:

| | photographs, grown | seeded | synthetic, grown | seeded |
| --- | --- | --- | --- | --- |
| own words | .953 | .949 | .918 | .924 |
| own words, and a search asks 160; 192 | .959; .964 | .957; .965 | .932; .944 | .937; .948 |
| heaviest words | .960 | .964 | .935 | .949 |
| the same, anchors in their own | .959 | .962 | .932 | .943 |
| the same, anchors in both | .960 | .965 | .934 | .951 |
| anchors in their own, paths followed to a chance of 0.15, not 0.04 | .960 | .959 | .929 | .943 |
| anchors in their own, 200 postings by chance | .961 | .955 | .910 | .918 |
| own words, 200 postings by chance | .947 | .946 | .886 | .891 |

Growing in place costs a quarter to a half of the gain, since a split can only pass a posting to its nearest centre. The longest list
stayed at the limit of one team's share in these runs: a word that attracts postings splits like any other.

**Cost.** Choosing a filing takes 0.7 to 0.8 ms at full size, or twice that on a swamped machine, and 0.15 ms with 30 words, on a spare core if there is one.
A publish costs a large network about 60 ms. The record grows by 1.2 KB on 21, and by one name in each holder's memory.
With a full share, `store_bench` kept 189 bytes a posting on the disk, not 185, and 21.6 MiB of private memory, not 18.8. That is one run each, at
commits that differ in other ways too.

## 300 postings, not 200

Pruning would save a third of a publish's datagrams. On photographs it costs only half a point, since their weak descriptors
can be told from the code. Synthetic images lose 1.2 to 1.7 points and fall below 0.95, and photographs are short of 0.97 already.
Recall comes first, so every descriptor keeps its posting. We had expected the ranking by chance alone to do. The word's
weight was worth another point on synthetic images.

## Anchors

A copy with one descriptor changed must return its original. Before, any lookup of an unchanged code was sure to meet its posting. Now
the publisher's heaviest word and the searcher's may differ, since either may know more splits. Only the own word is the same for all.

| option | why not, or why |
| --- | --- |
| trust that some of 180 lookups will meet | Nearly always true, but a search for [twins](twins.md) needs 7 of its 8. |
| anchor codes by their hash | A search would spend its certain lookups on descriptors that seldom survive an edit. Not built. |
| store each anchor in both words | It wins back 0.001 to 0.008 at 128 words, and 0.003 at most at 160 words. It costs 7% more postings, and an ordinal no longer names one posting. |
| **leave in their own words what searches ask there anyway** | The 24 likeliest descriptors, of which a search asks 16, and the twins' ordinals give or take one. |

Repeats and stop words do not count towards the 24, because a search passes over stop words. An image of up to 24 descriptors
moves none. If most anchors' words are striped later, a search goes on to descriptors that may have moved. It still asks their own
words and their heaviest, and over half of the postings lie in the first.

Nothing moves into a striped word, which searches skip. Nor does it take the next heaviest: a watermark would then fill one word after another.

## One filing for each image

Two publishers of one image may know different words. If the later filing replaced the earlier, no removal would find the
earlier postings.

| option | why not, or why |
| --- | --- |
| store nothing, and send tombstones to every word that any vocabulary might choose | About eight times the tombstones, and an audit would not know where to look. |
| keep every publish's filing | Each republish doubles the postings that moved, and entries with unknown names cannot be deleted at a holder that has a stray one. |
| put the filing in the body | Every search would read it, and it could not take a version of its own. |
| **one entry, written once** | The first holder refuses another filing and hands over its own, as it does with keypoints. |

Only the last was built. It is safe for the reason that a [handover's plan](handover.md) is. Postings are written only after their filing
was saved at every holder, at a version of that epoch. Every later first holder then has it, so every higher version has the same value.

The guard alone does not give that. Two first holders in turn may each store a publish that is never acknowledged. If the one with
the lower version is finished, and the other turns up later, its filing wins and the postings are lost. So a holder that finishes a publish first
saves the filing at a new version. It also checks that no clean-up has passed meanwhile, or the postings would have no tombstones. No test
reaches that check. `tests/mutations/filing.toml` breaks the other rules.

The simulator's usual pictures are all anchors, and only its large runs move postings. So we also ran 340 seeds in which every picture had
64 descriptors, 300 of them with short words: 6,500 splits, 7,800 merges and 170 stripes. None lost or left a posting. One failed its check of progress,
when a holder that lost large packets was let back in.

A republish therefore never improves a filing, and images stored by 0.4.0 stay in their own words. Removing an image, and publishing it
after its clean-up, files it anew.

## Lookups in longer lists

A word may now fill a team, so a peer's 8 million postings lie in one or two lists, not 16. `store_bench --images 26700 --efforts 8`
on one core of a busy machine, three runs each in turn. Cold runs dropped the store's pages first, and made two lookups for each query.

| lists | signatures compared | µs of CPU, cached | µs of CPU, cold | with waits for the disk | µs to store a posting |
| --- | --- | --- | --- | --- | --- |
| 16, one lookup a call | 1,090 | 8.0 (6.2 to 9.2) | 147 (142 to 210) | 292 (227 to 449) | 2.6 |
| 2, two a call | 1,690 | 10.4 (8.3 to 11.2) | 189 (167 to 231) | 302 (224 to 407) | 2.9 |
| 1, two a call | 2,740 | 15.4 (13.5 to 17.9) | 304 (286 to 333) | 446 (330 to 487) | 2.8 |

A list eight times as long costs 1.3 times as much, and the longest twice. Cached, that is 2 to 7 µs more for each lookup, where a request
and its reply cost about 50 on loopback and 400 between our test machines, so the gain from asking fewer teams stays. Cold, it is 40 to 160 µs more, and a
search that makes its full 256 lookups reads for longer than one of 186 did before. A peer whose lists do not stay cached gives back part of the gain.
