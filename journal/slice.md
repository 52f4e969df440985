# A slice of the full size, on real peers

**Problem.** [Recall among 400 million images](density.md) comes from a model, and the trials on real peers had lists of a few thousand postings. Loading ten million images would take 2.3 TB, and
still not show that density. So `bench/density/slice.py` gives a few peers the vocabulary of 60,000, and fills only some of its 25,000 words, to their full length.

```sh
build/bin/density_bench real --photographs features --lists 1 --slice slice --slice-length 21000000
PYTHONPATH=scripts:bench/vocabulary python3 bench/density/slice.py slice --split-at 20000000 --queries 500 --calm-seconds 20
```

Its images are made of Gaussian lookalikes of the word's codes, and an edit moves 10 of them as real edits moved theirs. So its recall checks that deep lookups work, and is no estimate of a real search's.
Each search makes dozens of lookups in the long word, where a real one would make one.

## Four words

With `--lists 4` and no split, 12 peers held lists of 5.0 to 5.8 million postings in 17 GB. All 500 easy and 500 hard queries found their originals, and the lists held exactly the 21,677,700 postings published.
At 50 searches a second on four cores, all were complete, with a p50 of 8.6 ms and a p99 of 33.

## Splitting 20 million postings

Twelve peers and the generator shared **four cores** with other programs' work, under 50 searches and 4 publishes a second. Two of the word's holders were killed, and their disks deleted, at 30% of the copy.
A successor's holder followed at 60%.

| | calm | splitting | afterwards, while three peers return and lists merge |
| --- | --- | --- | --- |
| complete searches | 995 of 995 | 2,739 of 2,739 | 995 of 995 |
| p50, p99 | 9.4, 45 ms | 41, **187 ms** | 26, 89 ms |

**Nothing was lost.** The eight successors held exactly the 20,096,100 postings published, 503 images audited at three copies or more, and no answer was wrong. All 500 hard queries found their originals, before and after.

**The p99 is 4.2 times calm, where the target is 2.** The cores were 94% busy, and the copy took 97 s instead of the 50 that its rate allows. With cores to spare, and shallow lookups, [an earlier run](vocabulary-checks.md#a-split-under-churn) went from 12 to 16 ms.

## A copy that yields

`experiments/yielding_handover.diff` lets a long copy rest for 24 times as long as its timer was late, since late timers show that processors are short. One run each:

| | the split takes | p50, p99 calm | p50, p99 splitting | of |
| --- | --- | --- | --- | --- |
| **400,000 postings a second** | 97 s | 9.4, 45 ms | 41, 187 ms | the first 55 s |
| yielding | 415 s | 9.3, 48 ms | 20, 98 ms | the first 150 s, which ended before any holder died |

That run lost nothing either. Afterwards, while the three peers returned with empty disks, 5 of 1,000 searches were not complete.

Yielding came to twice calm only before the kills, and slowed searches for four times as long. Some of that cannot be paced away: a lookup in a moving word reads the word and then its successor.
At full size, words are always splitting somewhere. If each took four times as long, four times as many searches would need that further round trip. So we kept the fixed rate.
