# A queue that begins

## The problem, and how we knew

`bench/starved.py` failed at the full share, and so barred the clusters. We had compared whole runs, which were too noisy to rank.
What helped was [a view of each machine's queue](experiments/starved_queues.py) every half second, beside its datagrams by kind and the moment of each grade.

The two slow machines got twice what they bear from the first second on, and had queues of 1 to 2 s before any reader avoided them. Nearly all suspensions came in seconds 1 to 3.
The door then overshot, and the rest of the spell went on draining those queues.

## What each change gained

528 peers at the full share, which is about 88 searches and 18 publishes a second. Each row adds to those above it. Each figure is one run of 20 or 30 s on six cores, with and without labels.
The check allows 0.5 epochs for each peer.

| | searches complete a second | publishes | epochs for each peer |
| --- | --- | --- | --- |
| before, without the needless roll call | 43, 48 | 8, **0** | 1.5, 0.9 |
| the door's line queue feeds the machine's grade; tellers and jurors are chosen by grade; another label is as near as it has been timed | 60, 65 | 13, 5 | 0.6, 1.2 |
| a poll's calls wait for as long as the queue here | 56, 61 | 11, 15 | 1.2, 1.2 |
| **the queue is the least age of four requests**, and a grade may leap | 72, 73 | 15, 16 | 0.4, 0.4 |
| machines' grades have a book of their own; no split for the reads of slow fellows | 78, 69 | 16, 8 | 0.5, 0.5 |
| a first verdict is doubted while many machines lag | 84, 76 | 17, 13 | 0.3, 0 |
| hubs wait for a known queue; the door heeds its own grade; swamped machines are suspended from a round trip of 3 s | 80, 79 | 16, 17 | **2.7**, 0 |
| from 5 s | 78, 81 | 16, 18 | 0, 0 |

## What had been wrong

| cause | how it showed |
| --- | --- |
| **The lag meter left out senders that called themselves slow.** The usual lag was near zero, so under load nearly all did. | A machine with a queue of 1,064 ms measured 4. |
| The door's line queue took one slow machine's late replies for a queue here. | Machines with empty queues measured 500 to 1,400 ms. So our second row graded every machine. |
| A machine's grade waited for most of its peers to be heard. | Seconds, in each of which the queue grew by one. |
| Hundreds of grades of single peers crowded the news. | A second after a machine's grade was given, half of the judges lacked it. |
| A first holder behind a queue of 2 s named a drop to the juries. Each call timed out, and each write began anew. | Tellings were 8 of that machine's 35 datagrams, and no publish was saved even 15 s after the load. |
| A foreign label passed for 100 ms away until it had been read. | Slow machines went on serving their own label. |
| Ranges moved for 80 kB of difference. | Offers and votes kept the idle control plane at 5 to 6 datagrams. A peer may now have a megabyte over the mean. |

## Machines that cannot bear their writes

With `--bears 24 45 70` two machines stay swamped when all reads have left. Each excused the other as an overload, so **no publish was saved anywhere**, and searches were fine.
A machine whose own grade and whose round trips show that is now suspended without an inquest, if few are like it. Publishes were then served in full from 15 and 22 s on, in two runs.

How long a queue is borne was the trade-off. At 3 s of round trip, the first seconds of `starved.py` suspended both slow machines. At 5 s it passed, and **[at full size](full-size-again.md) that saved under half of the publishes**.
Among 256 machines some queue always stands at a second or two, and doing without one of them costs little. So the round trip that is borne now follows the share of machines that are as slow: 5 s for an eighth, and 0.8 s for a fiftieth.

## Not kept

- Letting every peer of a machine raise its grade. By the false queues that gateways alone measured, most quick machines would be graded.
- Refusing all verdicts while any two machines lag. At full size that is always.
