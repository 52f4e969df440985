# One datagram RPC for everything

## The problem

A peer talks to any of 60,000 others, mostly once, and each search waits for the slowest of its lookups. The figures that
we started from: a new TLS connection costs 5-8 ms and a kept one 53 KB at each end (3 GB for 60,000), while an encrypted
UDP round trip costs about 20 µs. The starting design added TCP for bulk moves. We dropped that: a second transport needs
its own encryption, its own simulation and its own place in the priorities, and a write batch of 50 KB needs fragments
anyway.

Figures below are CPU time on a shared AMD EPYC virtual machine under a load of about 30 on 32 cores, so trust the ratios.

## The cipher: wrong at first

Nanoseconds to seal one datagram, best of five (`experiments/datagram_ciphers.cpp`). "Derived" includes making the pair's
key and expanding it.

| library and cipher | 64 B | 200 B | 1,358 B |
| --- | --- | --- | --- |
| libsodium XChaCha20-Poly1305 | 655 | 1,088 | 2,247 |
| libsodium AES-256-GCM, derived / kept | 389 / 226 | 539 / 290 | 1,438 / 1,015 |
| OpenSSL AES-128-GCM, derived / kept | 517 / 370 | 578 / 384 | 1,028 / 864 |
| OpenSSL ChaCha20-Poly1305, derived | 679 | 916 | 1,732 |
| Nettle AES-128-GCM, kept | 96 | 179 | 816 |
| libgcrypt AES-256-GCM, derived / kept | 405 / 129 | 468 / 206 | 835 / 519 |
| **libgcrypt AES-256-OCB, derived / kept** | 371 / 125 | 381 / 171 | **533 / 294** |

The first version used XChaCha. libsodium's AES saved only about 0.6 µs a datagram and does not run without AES-NI, so
peers would have had to negotiate. We guessed that system calls would dwarf the cipher. Once bursts crossed the kernel
as one packet they no longer did: the cipher was 46% of `transport_bench`'s profile. A wider look found libgcrypt, whose
OCB uses VAES where there is one and portable AES elsewhere, so there is still one cipher and no negotiation. The price is
a second cryptographic library (LGPL). We did not time a processor without AES instructions.

Keeping a key for each peer would take about a kilobyte each. Keeping only the latest pair's gets the "kept" figure for
all but the first datagram of a burst.

## System calls

µs of CPU for one echo, both ends counted, eight calls at once (`transport_bench`):

| bytes each way | one `sendmsg` a datagram, XChaCha | GSO and GRO, XChaCha | GSO and GRO, OCB |
| --- | --- | --- | --- |
| 200 | 22 | 27 | 21 |
| 5,000 | 119 | 77 | 40 |
| 60,000 | 1,397 | 666 | 221 |
| 262,144 | 6,461 | 3,258 | 1,196 |

The 200-byte row takes the same path in the first two columns, and shows the noise. One call at a time cost 38 to 98 µs
for 200 bytes, the most when the machine had idle cores: waking a halted virtual core costs more than everything that we
do with a datagram. So the number of peers that a search wakes matters more than its bytes.

Timers are a heap of our own that only sets the timeout of `epoll_wait`. Nearly every timer (a hedge, a resend, a deadline)
is cancelled, and this way that costs neither a system call nor a needless wake-up. They fire up to 1 ms late.

## A datagram to a cold peer

With 300 peers on 6 cores, a lookup and its reply cost 105 µs, five times the echo above. A quarter is the kernel waking and
switching processes. The rest is spread thinly over cache and TLB misses: `malloc` takes 5% just to read the head of a free
list, and `epoll_wait`'s own wrapper 2.5%. So we tried to make the process smaller and warmer. Networks of 120 peers ran side by
side on the same cores, and each figure is the CPU for a datagram of a search, against the plain build, in two runs:

| variant | CPU | private memory | kept |
| --- | --- | --- | --- |
| jemalloc | +1, +1% | 2.4 to 4.7 MiB | no. On 8 busy peers it saved about 5%, for 9 MiB |
| mimalloc | +12, 0% | 2.4 to 5.0 MiB | no |
| heap in huge pages | +3, -3% | 2.4 to 11 MiB | no |
| code in huge pages | -4, -2% | | no: it needs `MADV_COLLAPSE` and a file cached in large pieces |
| not position-independent | -6, -2% | | no: it gives up address randomization |
| linked statically, likewise | -4, -9% | | no, and it cannot load the machine's name services |
| static, with code and heap in huge pages | -15, -14% | 2.4 to 12 MiB | no |

We had expected a better allocator to save most of `malloc`'s 10%. The misses only moved to whoever touched the memory next.
What we kept is small: a search's messages leave in one `sendmmsg`, and a reply of one datagram to a search is not stored for
resending. **Together they saved nothing that we could measure**: 53.2 µs a datagram against 53.5. The cost falls only with the
number of peers woken.

## Replay protection without a handshake

Most of a large network's lookups are first contacts, so a handshake would double their latency. Considered, not built:

| option | why not |
| --- | --- |
| a window for each sender, least recently used forgotten | forgetting lets every old datagram of that sender in again |
| timestamps within a tolerance | a wrong calendar would cut a peer off |
| a ticket from the receiver | a round trip at each first contact |

We count per pair, but start each count from the calendar, and a receiver that forgets sessions raises a floor above all
of their numbers. The calendar only makes first contacts land above the floor. When it is wrong, a hello corrects the
sender at the cost of one round trip, and safety never rests on it. The table has 40 bytes an entry.

## Bursts, not windows

A window of 64 KB would keep a default socket buffer safe, but makes 256 KiB take four round trips each way. We send the
next 64 KB at the receipt or after 8 ms, whichever is first. On a near link that is a window, and on a far one it is
pacing at 8 MB/s. In the simulator at 150 ms and 1% loss, an echo of 256 KiB takes under four round trips on average and
resends under 2% of its fragments (`tests/transport/delivery_test.cpp`). There is no congestion control beyond that,
back-off and `--max-upload`.

## Measuring overload where it happens

With 60 peers on a core, requests wait in the socket while the process is not running, and a queue inside the process
looks empty. So the delay that admission control sees starts at the kernel's receive timestamp. The same wait is taken
out of the round trip, so that distance and load stay separate signals. Each request carries its caller's remaining
patience, and one that has outlived it is dropped unhandled.

## Freeing a file stalled the peer's thread

On ext4, whoever drops the last reference to a removed file pays for freeing it. `munmap` of a removed file took 1-6 ms at
1 MB, 3-7 ms at 8 MB and 16-48 ms at 64 MB (five runs each, wall time on the loaded machine, of which a quarter or less was
CPU). The store removes such files at every merge, and each stall would delay that peer's lookups. So the real disk holds
every file until a helper thread lets go of it.
