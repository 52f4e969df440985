# An upload limit that sets itself

## The problem

A home's router buffers about a second of what its line cannot take. `mosaic publish` through 1 Mbit/s kept that buffer full, so everything else in the house waited half a second. The right `--max-upload` cured it, but volunteers do not know theirs.
The door did not help: it keeps Mosaic's own requests in time, and bears far longer queues than a call does.

A wrong limit is worse than none, since it also bounds the searches and publishes in flight, and gets a holder suspended. So delay at the far ends, on the way in, or in a starved machine's stalls must set none.

## The design

`UploadGauge` only sets the rate of the limit that was there.

| step | rule | why |
| --- | --- | --- |
| bulk | 96 kB beyond 24 kB a second, or beyond what the line has lately carried unqueued, up to 72 | a search, a publish and an idle holder ask nothing |
| first look | repairs wait for the first answer, or for 1.5 s | a fill begins with 550 kB at once |
| a round | four peers tell when a question arrived, 5 times a second, or once while all is clear | only the way out counts, so own stalls and downloads do not |
| a queue | three agree on over 30 ms, in two rounds running | far queues and far stalls are unlike |
| the rate | the bytes between two rounds, over the time between their leaving the queue. The limit is 93% of it | |
| the proof | pause until a question that was sent at the pause is answered, and ask again. A queue that is still there is another's, and the limit is taken back | the line is busy all through the pause, so that costs one near round trip |
| growth | each clear round adds 0.2% more than the last | it meets the queue again after about 3 s |
| overload | under the network's pressure there is no limit and no question | see below |

It is on if the invite names a public address. Clusters on private addresses, the main job included, run no line of it.

| option | why it lost |
| --- | --- |
| Judge by the round trips of ordinary calls | A fill's source makes no calls, and its one receiver cannot tell whose line is full. They also include the wait for the limit itself |
| Have each frame echo the age of the last | The frame has no spare byte, and it would still be one receiver |
| Lower the limit while round trips are long, as LEDBAT does | Beside another upload it falls to its floor and stays there |

These were ruled out by argument, and not built.

## Figures

Real peers in network namespaces, with 1 Mbit/s, a buffer of 1 s and a round trip of 33 ms, on three cores of a crowded computer.

| | before | `--max-upload 100kB` | now |
| --- | --- | --- | --- |
| a client publishes 80 images: the household's median wait | 418 ms | 39 ms | 39 ms thrice |
| the time and the bytes that it takes | 53 s, 5.7 MB | 46 s, 4.3 MB | 38, 39 and 43 s; 4.4 to 5.2 MB |
| a holder helps to replace a dead one: seconds with waits over 150 ms | 9 | 0 | 0 to 3 in twelve runs. **Three missed the aim of under 2** |
| one of three holders passes on 80 publishes, with no distance: median wait, and time (first version) | 598 ms, 60 s | | 17 ms, 44 s |

The first two columns are single runs. What is left of the holder's stall is the 96 kB before the first question, and what it sends until two answers are back.

In the simulator a limited peer delivers 72% of a line of 0.5 Mbit/s, 80% of 1 and 84% of 10. Headers take a tenth in any case.

**What it costs others.** `mosaic-stress` with the gauge forced on at every peer:

| | off | on |
| --- | --- | --- |
| `calm`, 24 peers that send 155 datagrams a second each: datagrams | 3,749 | 3,976 |
| `stutter_75`: p99 of publishes | 1,758 ms | 1,763 ms |
| `line_overload_10`, 24 peers, three seeds: served a second | 115, 125, 122 | 115, 112, 113 |
| `starved_10`, 96 peers, nine seeds: served a second | 53 (21 to 68) | 50 (22 to 69) |
| the same: datagrams before the flood | 5,923 | 6,206 |

In `starved_10` each machine's way out is a queue that its six peers share, so the gauge does act there. Three of its nine runs decided 12 to 22 epochs, and none without it.

## What each step gained, and wrong guesses

| we thought | what happened |
| --- | --- |
| With the rate found, a publish is as quick as with a given one | It took 53 s and 6.2 MB. A small network lets in 64 publishes before any limit exists, and all missed their deadlines. With a first window of 8 it took 42 and 46 s |
| Two of three witnesses are enough | Far queues that this peer had filled itself agreed by chance, and the pause drained them too. With three of four it still happened once in 3 minutes, at a limit seven times what was being sent |
| After a pause the line is empty | A repair's votes go on at 25 kB a second. They were taken for another's queue, and the limit was dropped |
| A peer always knows four others | Five of twenty new clients failed. They had timed too few paths, so those that a peer sends to now count too, after a pause that shows their distance |
| The bytes between two rounds are the line's rate | Not once the buffer overflows: 368 kB a second for 125. The least of all intervals until the queue has drained is right |
| A queue that goes in the pause was ours | Another's TCP backs off every 4 s, and sometimes just then. That left 174 to 326 kB a second of 430. After another's queue it now takes two proofs |
| Limits and the door can work side by side | In `line_overload_10` the peers that had found a limit looked slow: 33 to 192 epochs on five seeds, against 0 to 9, and a tenth less served. Giving the limit up under pressure made it 0 to 3 |
| A peer that has proven a rate need not ask below it | That saved the 6% of datagrams. But a line that had been fast and became thin went unwatched, and the household waited for 5 to 10 s. Hence the 72 kB a second |

## What is left

- Each bulk after a quiet minute begins with one to three seconds of queue.
- While the witnesses' own lines are queued unequally, the gauge is blind.
- A peer with fewer than two other hosts to ask, or a line under 200 kbit/s, finds no limit.
- It has met no real router, no radio and no real TCP.
