# Why repairs seemed slow: the news after a loss

## The problem

[Among 60,160 peers](full-size-again.md), 2,003 ranges still lacked a fourth copy four minutes after a machine died, and a search then met six redirects.
The machine had held about 2,050 ranges, so we took it that nearly none had been repaired. We suspected the excuses of an overload, and the control account.

But that gauge is one peer's count, from its own routes and its own list of the gone.

## The rig

`bench/lost_machine.cpp` has the trial's 256 machines with four peers each, under steady writes. The gossip's allowance is what searches leave of it, cut by the same factor of 59.
So a fact stands for 59, and waits as long as they would. One machine dies, and 20 s later a tenth can be cut off for 25 s. 25 machines can be starved: a sixth of those have a queue of 0.5 to 1.5 s at any time, which is a guess.
It counts the true copies beside what one peer believes. Its ranges hold next to nothing, so **it does not time the copying,** and no machine is short of datagrams.

**The dead machine's ranges had their copies after 30 to 40 s in every run. It was the news that lagged.** After the cut, most of the ranges that seemed short had all four, and a holder that was still listed as gone.

| facts made in about 170 s, among 1,024 peers | a death | and the cut | and starved machines |
| --- | --- | --- | --- |
| about peers | 4 | 380 | 599 |
| routes | 92 | 338 | 378 |
| of those, with only another order | 0 | 138 | 25 |

The last two columns are 2.0 and 2.7 MB at full size. A link carries 3 KB a second under load, and has 1 MB of savings for news of peers.
A peer that is cut off makes almost four facts: gone, a denial, slow, and no longer slow. The savings went on the first ones, and the one that mattered then waited for minutes.

## Options

| option | verdict |
| --- | --- |
| a larger allowance, or savings for routes | No. 3 KB are 3 datagrams a second, and heartbeats take most of the other 5. |
| one fact for a machine | No. It gains nothing for volunteers. |
| compress the messages | By arithmetic it halves them, since ids and incarnations are random. It needs a further library in every peer. Not built. |
| **abridge a fact that only changes a peer's flags** | 14 bytes in place of 47. |
| abridge routes too | A route would have to name the version that it amends, and the outdated ones are not sent. Not built. |
| **one route for a repair or a move** | A range with a filling newcomer keeps its route, as long as readers pass over the holders that it lacks. |
| **restore the holders' order in every epoch** | Only an edit did. Two that had lost their votes came back by a plan, in another order, and that was news two minutes later. |
| **never gossip a mere absence** | Holders on starved machines now stay out for minutes. Each of their routes became news after two to four, and again at the return. |

An abridged fact has half of the id, the stamp, the flags, and the hash of the whole. The receiver amends its own row, and takes the result only if the hash agrees. So it can be lost, but not misread.
A receiver that lacks the run compares digests, as after any gap. To keep that rare, a whole fact that is outdated while it waits is not passed over: its successor goes in its turn.

## Results

A death and the cut, with each change alone. One seed. There are 2,048 ranges, and 4 peers are truly gone.

| | listed as gone, 15 s and 75 s after the heal | ranges that seem short then | routes with a wrong holder after 4 minutes | news in a peer's second, from 15 s after the heal |
| --- | --- | --- | --- | --- |
| before | 44, 26 | 303, 163 | 22 | 1.64 |
| abridged facts | **4, 4** | **23, 6** | 1 | 1.58 |
| one route for a repair | 42, 25 | 304, 162 | 22 | 1.60 |
| the order restored | 44, 26 | 303, 163 | 22 | 1.26 |
| all three | 4, 4 | 22, 3 | 0 | 0.95 |

One route for a repair gains little by itself, because a link that is behind skips outdated routes anyway. After a death alone, the last route came 50 to 60 s after it either way, and about 4 s sooner with the rule.
The datagrams of this rig are nearly empty, so the last column shows for how long links are busy, and not what full-size ones send.

| a death beside starved machines, for 6 minutes | routes made | ranges that seem short at the end | news at the end |
| --- | --- | --- | --- |
| with those three | 625 | 189 | 2.0 |
| and no news of a mere absence | 143 | 66 | 1.0 |

The price is that a long suspension no longer counts as a missing copy in a large network's health. The peer is still named as slow there.

## Returning over a long path

A suspended holder stays out while it has any grade. Machines 150 ms apart get grades of 1 to 6 ms from jitter alone, so in `audited_partition` a peer that had been cut off was still out 75 s after the heal.
A grade now counts only beyond a sixteenth of the round trip, or 10 ms. A fixed 10 ms had been tried, and given up, because a starved holder shows little lag once its queue has gone.

## What is left

**With the cut and starved machines together, 6% of the routes still name a wrong holder after four minutes:** 123, where it was 154. Ranges that seem short fell from 60 to 13.

A range with one slow and one cut-off holder gets a stand-in, which copies it. When the second returns there are four, so the slow one is dropped. That is a new route, and it leaves two teams scattered, whose ranges then all move.
A stand-in could wait longer while a suspended holder still answers, or give way when one returns. Both trade a whole copy for less news, and neither was tried.

None of this has run on real machines.
