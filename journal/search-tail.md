# What the slowest searches wait for

## The problem

On 16 peers at half of peak, with two publishes for every five searches, the median search took 3 ms and the slowest in a
hundred 8 to 12. We set out to halve the latter, and **did not**. This is what we found, and what we tried.

## Method

A throwaway build logged when each search was due, reached its peer and was answered, and when each message of lookups left,
was served and came back. From those we walked each search's critical path backwards. `perf` recorded the scheduler's events and
sampled stacks on the same clock, so each stretch of the path could be charged to what its thread was doing then.

## Findings

Milliseconds on the critical path, on a 32-core virtual machine at 1,300 searches a second. One run of 6 s each; "slowest" is
the mean from the 98.5th to the 99.8th percentile.

| the thread on the path was | median, `2569852` | slowest, `2569852` | slowest, with the first spare cores |
| --- | --- | --- | --- |
| looking up, for this search or another | 0.64 | 1.87 | 1.03 |
| preparing queries and comparing candidates | 0.25 | 0.83 | 0.53 |
| applying, logging, passing on or sending writes | little | about 0.2 | 1.1 |
| preempted by one of the peers' helper threads | little | 0.23 | 0.78 |
| the load generator | 0.34 | 0.97 | 0.75 |
| anything else: sockets, HTTP, wake-ups, turns too short to sample | 1.4 | 3.2 | 4.4 |
| all | 2.6 | 7.3 | 8.6 |

The later trace recognizes more of the write path, which the first counted under "anything else".

- **No single stall makes the tail.** Flushes, merges, handovers, page faults and the disk were not among the twenty largest
  causes, except as a preempting thread. A slow search meets the same kinds of work as a quick one, three times over. It makes
  five or more visits to threads that are half busy, and waits for the slowest of four or five holders.
- **So half of peak fixes the tail's shape.** Cheaper work raises the peak too, and the threads stay half busy.
- **At light load the kernel's placement shows.** It woke peers on cores where another peer was running, with most cores idle:
  0.8 ms of a median of 3.0, and 1.9 of 9.4.
- **The host can outweigh all of it.** The same build and load gave a p99 of 6.7 ms, and a minute later 47 ms while the virtual
  cores waited 69 s for real ones. Since then we compare networks that take turns of 2 s, by the geometric mean of their p99s.
  Two identical networks still differ by up to 12%.

## Tried

| change | p99 without, with, ms | where | kept |
| --- | --- | --- | --- |
| a time slice of 0.3 ms for the peer's thread, so that it goes first when it wakes | 5.6, 5.0 to 4.4, 4.2; in a noisier run 8.8 to 8.8 | 6 cores, 350/s | yes, until it [harmed 60 peers on two cores](slowest-searches.md) |
| one `sendmmsg` for a search's messages | 9.4 to 8.8, within the noise | the same | yes |
| helper threads that never preempt (`SCHED_BATCH`) | 8.8 to 8.8 | the same | no |
| hedging from 0.7 ms past the median instead of 2 | 3.1 to 2.8 | 6 cores, 200/s | yes, at 1 ms |
| [spare cores](spare-cores.md) from 50%, 30% or 0% busy | 10.1 to 9.7, 12.4, 11.8 | 32 cores, 1,300/s | only near saturation |
| pinning each peer's thread to a core | 7.1 to 8.2 | the same | no |
| polling for 0.2 ms before sleeping | 7.1 to 8.1, for a third more CPU | the same | no |
| turns of 0.1 ms for requests, and avoiding holders with shorter queues than before | 7.1 to 9.7 | the same | no |
| pinning, at light load | 5.7 to 4.4 | 32 cores, 100/s | no: a peer cannot know which core is its own. `taskset` can |
| polling for 0.5 ms, at light load | 5.7 to 6.6, for three times the CPU | the same | no |

We had guessed long turns of the loop first, then the wake-ups of halted cores, and then that idle cores would absorb the queue.
Shorter turns, polling and eager helpers each tested one guess, and none helped.

## Result

`bench/tail.py --peak 2734` and `make bench` on the 32-core machine, the two commits in turn. The last column is how long the
virtual cores waited for real ones during that turn. Waits are in ms, and every answer was complete.

| commit | calm p50 | calm p99 | `make bench` p50 | `make bench` p99 | waited, s |
| --- | --- | --- | --- | --- | --- |
| `2569852` | 2.6, 3.0, 3.0 | 8.1, 9.1, 8.6 | 2.05, 2.16, 1.96 | 3.84, 3.88, 3.84 | 7, 126, 2 |
| `6f9fed5` | 2.5, 5.1, 2.5 | 8.5, 20.1, 7.4 | 2.14, 1.84, 1.63 | 5.92, 5.49, 3.30 | 251, 171, 3 |

In the one pair that the host left alone, both p99s fell by 14%. In the other two pairs the new commit was worse, and was also
disturbed more. So these runs show no gain, and do not rule out a loss at light load.

## Left to try

- The coordinator of a publish sends its 16 parcels in one turn, which was 0.5 ms of the slowest searches. Spreading them would
  cost each publish a few wake-ups.
- The generator makes its next request on the thread that reads answers, and is about a tenth of the tail that it reports. We
  left it alone, so that versions stay comparable.
