# A search waits for its asker's thread

## The problem

Among 1,440 peers on 32 quiet cores the search p99 was 12 to 13 ms, and the target is 0.4 of 96fc6b6's 21 to 24. Our traces all came from a few crowded cores, where a search waits for the CPU of all its holders.
From those I guessed that the tail was late holders and slow hedges. **That was wrong.**

[A patch](experiments/search_stages.diff) noted the time and the thread's CPU at each step of a search. On the 32 cores, the asker computed for nine tenths of a median search, and for three quarters of the slowest.
There were only 0.2 hedges a search.

| ms from the request's head, until | median | with sending threads | slowest | with sending threads |
| --- | --- | --- | --- | --- |
| the lookups are planned | 0.96 | 0.94 | 1.2 | 1.3 |
| their holders are chosen | 1.4 | 1.4 | 1.9 | 1.8 |
| about 105 messages are sent, or handed over | 3.9 | 2.1 | 5.2 | 3.2 |
| half are answered | 4.5 | 3.0 | 6.1 | 4.5 |
| all are | 5.8 | 4.3 | 9.2 | 7.4 |
| the answer is ready | 6.3 | 4.8 | 10.9 | 8.9 |
| the thread's CPU in all | 5.7 | 4.0 | 8.3 | 6.3 |

These are means over the middle fifth, and from the 98th to the 99.7th percentile, of 3,600 searches in the first pair of runs below.

- **Sending took 2.5 ms**, of which the kernel had about 20 µs for each message, with the waking of its receiver.
- The slowest searches were mostly of two kinds. Some met a word in its handover, and answered each redirect by itself, for 0.2 ms each. Each such step began a new stage of the proof too.
- Others read 20 records or more, for about 0.2 ms each.

## What we changed

| change | alone |
| --- | --- |
| Spare threads send a wide fan-out, while the peer's thread seals the rest and takes the first replies. | the prototype below |
| Replies that have come together are all taken before anything new is sent. | not timed |
| With four more records on their way, a comparison goes to a spare thread. | not timed |

The load of `bench/many_peers.py --peers 1440 --seconds 24`, in turn, with the patch in both and every answer complete. The host starved the third pair.

| | before | the prototype |
| --- | --- | --- |
| search p50, ms | 7.0, 7.1, 8.8 | 5.5, 5.5, 6.5 |
| search p99, ms | 13.1, 12.9, 55.7 | 10.0, 11.1, 14.4 |
| a peer's second: CPU, ms | 3.98, 4.05, 5.29 | 4.22, 4.19, 4.88 |
| datagrams | 47.1, 48.1, 48.5 | 50.6, 50.4, 51.4 |

The prototype had three threads and batches of 32, and two more changes that we dropped. One hedged lone reads after 2 ms, not 4. The other skipped a new sample of loads unless the peer's own load had grown.
It saved no sample, and gossip and background writes rose, so we blame it for the further datagrams and part of the CPU: words probably split against stale means.

The product has two threads and batches of 16. Two send about as fast as the peer's thread takes replies, and 3,000 peers with nine threads each would come close to Linux's default of 32,768 ids.
**That form has not been timed on quiet cores, and the prototype still missed the target**, at about 0.45 of 96fc6b6's figures from other runs.

On few cores it gains little. Of 320 peers on four crowded cores, half had `--max-cores 1`. Their 517 searches took 7.9 ms on average, and the others' 524 took 7.3, for 1.7% more CPU since the start.
One pair of runs of 120 peers at 250 searches a second, beside a build, was worse: a p50 of 5.9 ms against 4.1, a p99 of 14.7 against 13.1, and a tenth more CPU. Hard recall there was 0.979 against 0.983, with a standard error of about 0.004 each.

## The roofline

What is left on the thread is about 1.4 ms before the first message, 0.6 to seal them, and 2 for replies and records. Its profile is flat: weighing words has 7%, comparing 6%, page faults 5%, choosing holders 5%, and the id's hash 3%.
A holder's cold turn adds about 0.3 ms to each of two rounds. The load generator is itself 1.6 to 2.9 ms late at its p99, which counts in these waits.

A peer's second is unchanged, so **CPU and datagrams miss their targets** of 2.7 ms and 43. Among 400 peers, by `perf`:

| | % |
| --- | --- |
| receiving and opening datagrams, with heartbeats and replies | 21 |
| answering reads, of which the store has half | 16 |
| timers: passing on writes, and chores | 15 |
| waiting and waking | 10 |
| the threads that sync | 9 |
| planning and sending searches | 7 |

Among 1,440, the 47 datagrams are 21.6 for reads, 13.2 for writes, 4.3 of gossip, 3.5 heartbeats, 3.0 samples of load and 1.6 for the time. The samples go on for as long as the load does, and not only at its start, as we had thought.

## Across regions

The p99 there was 181 ms in two traced spells, with and without loss. In each, one word split, and 1 to 2% of the searches followed its redirect and then waited for a [second far clock](reads-without-confirmations.md).

That clock guards against a frozen successor that has missed the handover. But a word that still answers from its whole list has already shown all that the handover copies. The successor is then needed only for postings
from before the search, which the first clock covers. So such a redirect now keeps its clocks, and a network of several regions keeps a retired list for 3 s, while gossip spreads. `proving.pml` breaks if a deleted list is trusted so.

With both, `bench/regions.py` gave a p99 of 154 ms, and 159 with 0.1% loss, against targets of 160 and 170. That is one spell each, on four cores of a crowded machine, and we did not note whether a word split in them.
Their hard recall was 0.961 and 0.968, against 0.978 and 0.980 before, of about 250 queries each. That is why we ran the larger pair above.
The simulator shows the gain for a search that meets the word. Among 60,000 peers gossip takes over 3 s, so the last to hear will still pay.

## The final form, timed afterwards

`89fb1d5` in turn with `96fc6b6`, among 1,440 peers: the search p99 went from 25.0, 30.4 and 33.1 ms to 10.2, 9.3 and 27.0, where the host starved the last run. The old build was slower than in
earlier comparisons, against whose 23.9 ms the ratio is 0.43. The medians of CPU were 8.3 and 4.0 ms, of datagrams 101 and 46, and of the publish p99 1.26 and 1.74 s. The compiler's profile was not recorded anew.
