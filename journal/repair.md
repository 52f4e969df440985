# How fast copies are made

All figures are from `bench/repair.py`: 8 real peers on 4 cores of a busy machine, one run each. Collections of 30,000
images and more lay in tmpfs. A p99 is that of the median second, and calm ones ranged from 2.9 to 13.2 ms between runs, so
compare only within a row.

## Why leaving took half a minute

Nearly all of it was our own throttle. A leaver's ranges counted as moves for balance, at 8 MB/s from each source. With
15,000 images (about 2.2 million postings at the leaver) and 500 searches a second:

| each source sends | seconds | search p99, calm and then meanwhile, ms |
| --- | --- | --- |
| 8 MB/s | 28.7 (3.0 million postings) | 5.9, 5.3 |
| without a limit | 2.6 | 9.6, 14.9 |
| 32 MB/s | 3.6 | 7.6, 8.9 |
| 32 MB/s, sources in turn | 5.4; 3.3; 4.7; 3.6 | 5.3, 7.8; 5.6, 7.6; 6.1, 8.5; 13.2, 13.3 |
| the same, but 8 MB/s while searches queue for over 250 µs | 13.9; 4.9; 4.4 | 8.3, 6.6; 7.4, 6.7; 3.0, 6.1 |
| **the same, over 100 µs** | 9.9; 8.4; 8.1; 8.3 | 8.2, 8.6; 2.9, 4.7; 3.3, 6.0; 4.8, 5.0 |

No faster rule was free. The last is a compromise: three times as fast as before under load, for up to 3 ms of p99 while it
lasts, and at full speed on an idle network. It watches only the source. Storing costs the filler more, so pacing by the
filler's queue is the next thing to try. A repair after a death never slows down for searches.

## The largest range set the time

At 32 MB/s, one of 8 peers with 30,000 images still took 11.5 s to leave, against 24.8 s as released. A fill had one source,
and one word can be a third of a peer. Pages now come from all serving holders in turn, which needs no new rule: a retry already
went on from its cursor at another holder. That made it 6.0 s, in each of three runs.

One unreachable source spoils every such pull, so from the third try a fill takes a random subset. It then keeps that subset,
which may be why the times at full size scatter. With 54,000 images and 200 searches a second:

| | postings at the peer | seconds until 4 copies | search p99, ms |
| --- | --- | --- | --- |
| killed, one source | 8.0 million | 27.0 | 6.0, 6.3 |
| killed, sources in turn, as tuned further | 7.7; 8.5; 9.7 million | 15.4; 31.0; 27.2 | 6.9, 7.1; 4.8, 5.9; 5.5, 7.1 |
| leaves, one source | 7.6 million | 14.6 | 6.1, 5.9 |
| leaves, sources in turn | 8.5 million | 14.3 | 8.7, 7.0 |

So taking turns shows no clear gain at full size. A pull has one page of 64 KB in flight, so over a 50 ms round trip a range
would fill at 1.3 MB/s whatever the rate. That was not measured.

## Reading is work too

The throttle counted only what was sent. Two copies that agree send almost nothing, and so read their disks flat out. On real
machines with more data than memory that meant 500 to 900 MB/s for minutes after a restart, and a search p99 of 1.4 s.
The asker now paces what it reads, which paces the source too: 8 MB/s for a comparison, and 32 MB/s for a refill once 3 holders
serve. A restarted peer with 2.7 GB therefore serves about 85 s later. This was tested in the simulator only.

The first version charged a filler for the writes ahead of its cursor with every page, and slowed ordinary fills several times.

## When holders compare

Holders compare after a first holder's crash, and again when that peer returns. We hoped that "whenever a restarted holder
serves again" would cover both. It covers neither a first holder that never returns, nor one that was only cut off. A rule
without state does: compare whenever the serving holders change while the range is short of one
(`experiments/compare_after_every_repair.diff`). It passes the scenarios, but compares after any holder's death, four times as often.
In the minute after a kill it cost 119 ms of CPU for each peer and second against 100. We kept the remembered peer.

## Publishes after two deaths

They took 3.9 to 4.6 s, and we blamed the lease and the steps of recruiting. In the simulator the epoch was decided by 3.2 s in
all of 60 seeds, and a quarter of them then waited 1.45 s more. A parcel for several of the dead peer's ranges was released by the
first new route, sent to the dead peer again for the rest, and then did not look at the route for 1.5 s. It now looks as soon
as the answer is overdue.

| slowest write | before | after |
| --- | --- | --- |
| simulated, 32 peers, 40 seeds | 4.56 s | 3.33 s |
| simulated, 128 peers, 40 seeds | 5.17 s | 4.00 s |
| `bench/faults.py kill-two`, 32 real peers | 3.9 to 4.6 s | 2.7 to 3.5 s in 9 runs |
