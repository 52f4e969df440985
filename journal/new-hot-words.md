# How fast a new hot word spreads

## The problem

When the hot words changed [among 60,160 peers](full-size-again.md), the busiest served 1,129 lookups a second over a spell of 130 s. The target is 250, or 32,000 in such a spell.
The hottest word draws 3,400 to 5,500 a second at each holder. So it must be gone in 6 to 9 s, and it seems to have lasted for about 30.

Nobody can simulate 5,000 whole searches a second, so we timed each step by itself, at its full-size rate.

## Where the time goes

| step | program in [experiments](experiments) | finding |
| --- | --- | --- |
| the splits that are needed | `hot_plans.cpp`, with the full-size seed and real queries | 54 and 36 words for two hot sets, with 76 and 50 kB of centres. None is refused, and one round leaves at most 261 lookups a second. |
| other splits ahead of them in the gossip | `long_words.cpp` | None before the change, and under two a second after it. |
| deciding | `hot_handover.cpp`: 512 peers on 64 machines, one word at 3,400 a second | 0.9 s, and at most 2.3 beside slow machines |
| **the handover** | the same | 0.1 s when all are quick. **6 s when 3% of the machines have a queue of 0.6 s** that moves on every 8 s |
| the news | `hot_news.cpp`: 944 peers that each search once in 12 s | The hottest word's holders get 6,000 lookups more, which is 2 s of it. |

A split of 64 ways writes to 256 peers, so it nearly always meets one that is late and not yet suspended. The word keeps all its load meanwhile.
And it met them twice: the tombstones were only sent once the postings were saved.

## Options

| option | result |
| --- | --- |
| **send postings and tombstones side by side** | See below. Versions decide between them, so their order never mattered. |
| let the news of words save up its allowance | 5,989 lookups in place of 6,139. Not kept. |
| that, and no centres in redirects, which saves four fifths of the questions for a second word | 8,848. Not kept. |
| choose successors whose teams are all quick | By arithmetic, one try in thousands succeeds for 64 teams, and a machine that has just become slow is not known. Not built. |

| 32 hot words, two seeds | until the word retires: median, worst | thousands of lookups at its busiest holder: median, worst | words over 32,000 |
| --- | --- | --- | --- |
| all machines quick (16 words) | 1.0 s, 1.1 | 4, 5 | 0 |
| slow machines, before | 7.2 s, 10.2 | 29, 96 | 12 |
| side by side | 4.9 s, 8.7 | 21, 82 | 5 |

These are from before starved machines were suspended sooner.

## What stands in the way

**The target is met by the median word, and missed by the worst.** What is left is one wide write's wait for its slowest holder, which every publish has too. The two worst had more than the word's rate for their time, so readers must have favoured one holder.
No design meets 250 in the first second, since a word must be hot before it is known to be.

The change also costs every peer about 200 datagrams over 16 s, in about equal parts for redirects, gossip and second words. A starved machine has no room for those.

## Wrong guesses

- We expected the gossip's budget to be the limit. But each asker that is redirected tells its whole machine.
- We expected successors to be too short to split again, or to need it.
