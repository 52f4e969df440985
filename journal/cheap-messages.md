# Paying less for each message

**Problem.** On 40 two-core machines with 60 peers each, at their share of the full load, a peer's second cost 6.9 ms of CPU
and 62 datagrams in 0.4.0, and search p99 was 86 to 93 ms. The machines were two thirds busy, so a search mostly waited for
other peers' turns. This entry is about the cost of a message. How many are sent is a matter of the index.

## The floor

[`wake_up_floor.cpp`](experiments/wake_up_floor.cpp) does the bare work in 240 processes, 60 to a core, on loopback.

| floor / 0.4.0 | datagrams | wake-ups | CPU, ms |
| --- | --- | --- | --- |
| a search of 186 lookups | 372 / 390 | 186 / 167 | 8.2 / 18.7 |
| a publish | 716 / 744 | 220 / 785 | 17 / 61 |
| an idle second | 6.5 / 7.4 | 5.3 / 7.7 | 0.22 / 1.07 |
| a peer's second | 61 / 65 | 28 / 52 | **1.5 / 4.7** |

A bare request and reply costs 43 to 53 µs whatever the way of waiting, and 86 if it touches 100 cold pages. A datagram that
wakes nobody costs 19. On separate virtual machines a bare datagram costs about 0.2 ms in all, much of it in their tunnels.

The profile is flat: `malloc` leads with 4%, and even `clock_gettime` shows with 3%, because it is the first call after a sleep.
Between two turns of a peer, 59 others have used the core's caches. So a wake-up costs 130 to 150 µs almost whatever it is
for, and there are two levers: wake less often, and touch less memory each time.

## How we measured

240 peers on four cores of a crowded machine, with holders gathering for as long as at full size. The same run varied by a fifth
within a minute, so we never compared two runs of two programs.

- A change of behaviour had a switch in shared memory, and was turned on and off in one running network.
- Builds and allocators ran side by side, in equal parts of one network. Each peer's main thread was compared with what its
  number of wake-ups predicts, which gives standard errors of 1 to 3%.

## Kept

| change, alone | CPU | otherwise |
| --- | --- | --- |
| patient writes and their acks wake nobody | −3, −19, −16, −19% in four pairs, at twice the publishes | main thread's wake-ups from 29 to 21; publish p50 0.80 to 0.94 s |
| a team's heartbeats fall together | idle: 1.35 to 0.95 ms | wake-ups from 7.6 to 6.1 |
| chores ride on other wake-ups | idle: 1.35 to 1.31 ms alone, and 0.95 to 0.74 and 0.89 with the row above | wake-ups from 7.6 to 6.5, and from 6.1 to 4.3 |
| a build guided by a profile | main thread −9%, idle −2% | |
| zeros written ahead of the log | a sync from 351 to 241 µs, in a loop of its own; a peer makes about two a second | waits from 4.7 to 3.0 |
| small freed blocks kept on stacks | main thread −3%, idle −6% | 0.1 MiB |

**Patient datagrams.** A first holder at full size gets about 30 small writes a second, which then wait for its next flush, and a
publisher gets hundreds of acks of which only the last matters. A volunteer forwards one port, so the first prototype's second
port would not do. Two sockets share the port instead, and a three-instruction socket filter steers by the first byte's top bit.
The second socket is read at any wake-up after 125 ms, and at the latest after 250. Three things needed care:

- Sharing a port would let a second peer bind it unnoticed. So the first socket is bound before it agrees to share.
- A socket with Linux's default limit holds a few hundred datagrams, and a bulk publisher gets thousands of acks a second. The wait
  shrinks with the patient traffic in both directions, so that about 64 gather.
- Time spent in that socket must count as neither a round trip nor a queue.

With 2% of 400 simulated peers stopping for 4.5 s in every 5, publish p99 went from 3.35 to 3.68 s, and all were acknowledged in 5 s.

**Heartbeats.** The number of datagrams is the same, but the team's come in one burst, which finds the caches warm. A member beats
when its first holder's heartbeat arrives, if three quarters of a second have passed. Otherwise its own beats run 4% slow, until that
is so. Setting the phase by the calendar would need clocks that agree to a few milliseconds.

**The profile** is a file in the tree, so a first build takes one pass and no training. It is sparse: code that the training never
ran, such as the kernels for other processors, is compiled as usual and not for size. The hot code is 0.6 MB of 8.5.

**The log.** A sync of a file that has grown also writes its inode, and has a kernel thread convert its new extent. On the separate
machines those threads took more than the syncs themselves. We [had rejected](publish-cost.md) writing over old logs, because stale
frames could outlive a power cut. Zeros cannot be taken for frames, and the reader already skips a torn end.

## Failed or not worth it

| change, alone | result | why not |
| --- | --- | --- |
| gathering for 1.5 s, not 0.75 | 0, −3 and −6%, and +20% in a run that drew a third more publishes; a quarter fewer syncs | publish p99 3.9 s among 400 simulated peers in calm, against 1.4, and over the limit of 3 |
| `SCHED_BATCH` with 3 ms slices | CPU +3, −5%; search p99 22.4, 24.5 to 20.3, 21.2 ms | plain 3 ms slices gave 21.9 and 16.4, so this is noise. An earlier trial gained 7 to 12%, when writes still woke their holders. Short slices [help a busy peer](search-tail.md) |
| a static program, with address randomization | −1% beyond the profile | the C library's resolver and its security updates are worth more |
| the same at a fixed address | −5% beyond the profile, and 0.7 MiB less | a peer parses datagrams, so it keeps its randomization |
| mimalloc | −4%, idle −3% | 2.4 MiB more, which a [full-size peer](peer-memory.md) cannot spare |
| jemalloc | +3%, idle −3% | 2.6 MiB more |
| glibc without fast bins | +1%, idle +3% | |
| glibc with 200 cached blocks of each size, not 7 | −4%, idle −5% | only an environment variable can set it. It led to our stacks |
| our stacks for blocks freed without a size too | −3%, idle −1% | no better |
| the heap in huge pages | +4%, idle −1% | 9 MiB more |
| a direct, synchronous write to the padded log | 227 µs against 241 | whole pages and aligned buffers, for little |
| an event loop of our own around `epoll` | −2, −5, −11% in a prototype | Asio's share of the profile is 4%, and HTTP needs its private descriptor |
| io_uring for requests; no timeout on `epoll`; gathering a volley's replies | nothing, in prototypes | |

We had guessed that page-table walks were the cost, since the machines are virtual. Huge pages refuted that. We had also expected the
allocator's 10% of the profile to be there for the taking. Most of it is the first touch of a cold block, which somebody must make.

Not tried: link-time optimization, which would slow the link of every test; and one lease exchange for each pair, which would save 3
datagrams a second but changes when a lease begins, and so its proof.

## Result

`bench/many_peers.py --seconds 15` with 960 peers on 16 quiet cores. The two commits ran in turn, three times each, and every answer
was complete. They differ in much besides: 0.4.0 had a seed of 3,526 words, and `78d1597` one of 383 with a single look.

| | 0.4.0 | `78d1597` | floor of 0.4.0's work |
| --- | --- | --- | --- |
| search p50, ms | 5.1, 5.0, 5.0 | 6.3, 5.8, 5.7 | |
| search p99, ms | 14.7, 15.5, 12.8 | 11.6, 10.3, 9.8 | |
| publish p99, s | 0.96, 0.97, 0.99 | 1.44, 1.45, 1.40 | |
| a peer's second: CPU, ms | 3.85, 3.87, 4.09 | 3.55, 3.36, 3.14 | 1.5 |
| wake-ups | 44.5, 45.4, 47.5 | 32.7, 33.2, 32.1 | 28 |
| datagrams | 47.9, 48.0, 50.1 | 50.7, 51.6, 50.4 | |
| idle: CPU, ms | 0.78, 0.76, 0.74 | 0.55, 0.54, 0.55 | 0.22 |
| wake-ups | 7.6, 7.5, 7.5 | 4.0, 3.9, 3.9 | 5.3 |
| datagrams | 7.3, 7.3, 7.3 | 7.6, 7.8, 7.6 | |
| busiest peer over the mean: CPU | 2.3, 2.2, 2.2 | 2.1, 1.9, 1.7 | |
| lookups | 2.0, 1.9, 1.9 | 3.6, 2.9, 2.7 | |
| CPU to build `mosaic`, s; once | 1,063 | 1,196 | |

**The target of half the CPU is missed**: a loaded peer takes 13% less and an idle one 28% less, which is 2.2 and 2.5 times the floor.
The gains above would add up to about 30% under load. We did not find where the rest went. Our guess is that a lookup in fewer, longer
lists does more work, as the higher median of searches suggests, and that a quiet machine's caches are less cold to begin with. The floor
was taken on a crowded machine, so the true distance is larger if anything.
