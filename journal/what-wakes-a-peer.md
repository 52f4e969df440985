# What wakes a peer, and what does not make it cheaper

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

A peer's second among 1,440 cost 4.0 ms, against a target of 2.8 and a [floor](cheap-messages.md) of 1.5. [Prefetching](warm-wake-ups.md) had failed, so we tried the code, the link and the event loop.
**The target is still missed.** Only fewer wake-ups helped, and by little.

## Method

360 real peers with hubs on three cores of a crowded Zen 4 machine, at their share of the publishes and 1.6 times their share of the searches. That gives about the reads of 1,440 peers: 42 to 45 datagrams and 3.6 to 4.7 ms in a peer's second.
Variants ran side by side, assigned at random. Each peer's CPU over 40 to 60 s was fitted to its counts of datagrams, lookups, syncs and requests.

## Where a second goes

[A patch](experiments/wake_up_causes.diff) charges the main thread's time to whatever woke it. Chores that ride along count too. Timers are from one run, and the rest from two.

| woken by | times a second | µs each | µs a second |
| --- | --- | --- | --- |
| a request to read | 9.3 | 133 | 1,240 |
| a sync that has ended, or HTTP, with the planning of a search or publish | 2.7 | 140 | 380 |
| a heartbeat or its reply, with the second's upkeep | 2.0 | 160 | 320 |
| a forwarded write or its ack | 2.6 | 116 | 300 |
| replies to reads, with votes and verdicts | 0.6 | 304 | 200 |
| a write or its ack | 1.1 | 180 | 190 |
| news | 0.8 | 135 | 110 |
| a sample of loads or its reply | 0.9 | 120 | 100 |
| the timer of the store's review | 0.47 | 86 | 41 |
| the timers for stalled connections and for the disk's backlog | 0.38 | 55 | 21 |

The threads that sync take another 0.4 ms, and those that send a wide search 0.15. Of all CPU, the store's lookups are about 7%.

## Each change by itself

One run a figure, with its standard error.

| change | CPU, % | |
| --- | --- | --- |
| **the table's three timers ride on other wake-ups** | −1.4 ± 1.0 | wake-ups −3.3 ± 0.4. Kept |
| that, and the patient socket never wakes the peer | 0.0 ± 1.0 | |
| that, and freed blocks of up to 4 KiB are kept, not 1 | +1.0 ± 1.1 | |
| ThinLTO over the layers below `app`, with the profile | −0.3 ± 0.7 | needs a newer linker, and 130 s of CPU for each link |
| the program aligned to 2 MiB | −1.0 ± 1.0, −0.3 ± 0.7 | with ThinLTO, +0.5 ± 0.7 |
| that, and asking for its hot code in one huge page | −1.9 ± 1.0 | |
| the program at a fixed address | −1.4 ± 1.0 | |
| [no `epoll_ctl` after each wake-up](experiments/leaner_waits.diff), through Asio's private parts | −0.2 ± 0.4 | |
| a timer that is set only when it changes, in place of `epoll`'s timeout | +0.1 ± 0.4 | |
| no second thread for sending | −0.2 ± 0.4 | the main thread takes 4.4% more |
| [one sort in the congestion meter, not three, and no logarithms for short queues](experiments/cheaper_meter.diff) | +0.1 ± 0.7 | |

`perf` had promised 1.7% for the timeout and nearly 2% for the meter. We think that its shares mislead here: whatever first touches a cold page is charged for it, and once that is gone the next user pays.
We had also expected 5% from ThinLTO.

## What is left

Answering reads alone takes 1.2 ms. To reach 2.8 ms, a search would have to wake far fewer peers, which costs [recall](one-look.md), or holders would have to sync less often, which makes publishes slower.

A search among 8 peers, which is what we [compare with Faiss](search-cost.md), has as flat a profile as before. Comparing signatures takes 10%, comparing images 6.5%, and nothing else over 3.3%. We changed nothing there, and did not measure Faiss again.
