# Reading a store that is larger than memory

## The problem, and how we knew

At full size a peer stores 1.5 GB, and 60 peers share 4 to 8 GiB. Every measurement so far had run with the whole store
cached. The first load of half a million images on separate machines gave each 11 GB of data for 8 GiB of memory. A few
searches then made one machine read 80 MB a second, and some were refused.

The store's files are mapped, and Linux answers a fault on a mapped file by reading all around it. Those disks have a
read-ahead of 8 MiB. So one cold row of 92 bytes cost 8 MiB of reading, on the peer's thread, and pushed out as much of
what was useful.

## Options

`store_bench`, 8 million postings (1.5 GB) on a virtual SSD, with its pages dropped from the cache and its memory limited
by a control group. Three runs each, in turn, on a busy machine. A lookup's time includes its waits for the disk.

| memory | lookups | reading around (before) | one page at a time (chosen) |
| --- | --- | --- | --- |
| 200 MB | 2 a query | 12.3 to 14.3 ms a lookup; 30 GB read | 0.34 to 1.2 ms; 0.07 GB |
| 1,000 MB | 10 a query | 0.05 to 0.07 ms; 1.5 GB | 0.24 to 0.42 ms; 0.23 GB |
| 4,000 MB | 100 a query | 0.008 ms; 1.5 GB | 0.12 to 0.18 ms; 0.79 GB |

The bytes include opening the store and reading the program's own input. Opening takes 0.13 to 0.17 s of CPU, against
0.27 to 0.89 s: before, looking at each file's header and trailer read most of the store.

It is a real trade-off. Reading around is a quick way to fill a cache that will hold everything, and then it wins by 5 to
20 times until the cache is warm. We chose single pages because that loss ends, and is bounded by about a millisecond.
The other loss never ends, and it is the case that we build for.

We did not build a switch between the two. A peer cannot tell from free memory what its 59 neighbours will take.

Whatever reads a file through now says so first: merges, training, scrubbing, long records and directories. A scan of a list
asks for twice what it has read so far, so that a short one asks for nothing.

## Asking for a lookup's pages together

A cold lookup then waited for its pages one after another. Its stages already knew every address in advance, for the
processor's cache, so the same places now ask the disk: a group of up to eight lookups waits three times in all.

Asking is a system call, and a cached lookup takes 3 µs, so it must not ask always. Each of the three kinds of read
checks one part in 251 with `mincore`, and asks ahead only while such checks miss.

`store_bench`, 60 million postings (11 GB) in 130 lists, three lookups a call, after emptying the cache. Four virtual
machines with one core and 4 GiB ran each program three times in turn. Their disks are quick, perhaps cached by the host.

| µs a lookup | one page at a time | asking ahead (chosen) |
| --- | --- | --- |
| with its waits | 376 to 691, median 436 | 104 to 152, median 117 |
| CPU | 204 to 367, median 251 | 82 to 125, median 104 |

The CPU fell too, which I had not expected. Probably it is the sleep and the interrupt that each single page had cost.
With everything cached, the checks are about 3% of a lookup in a profile. Timings on a busy machine were too noisy to
confirm that: the medians of two series went from 3.1 to 3.2 µs, and from 3.5 to 3.9.

| not built | why |
| --- | --- |
| hand cold lookups to other threads | It frees the peer's thread, but each still waits page by page, and 60 peers on two cores have no threads to spare. |
| count the thread's major faults to detect cold | Asking ahead stops them, so the signal would switch itself off. |
| stop a merge from asking twice for its rows | The second is one call for 2,048 rows, and fetches again what was pushed out meanwhile. |
| check before asking ahead for a long record | The check is a system call too. |

## Fetching on another thread

With a tenth of the store cached, the peer's thread still asked for every page and waited for it.

| option | |
| --- | --- |
| Make the lookups on a spare core, as a busy peer does | It holds the lists' lock while it waits, so the next write makes the peer's thread wait too. |
| Read fewer rows while the store is cold | Answers would depend on the cache. |
| **Make each lookup twice: on a spare core in the segments alone, and then for real** | Chosen. Segments never change, so the first needs no lock, and its answer is thrown away. |

`bench/store/large_store.py cold`: six peers with 60,000 synthetic images, 20 searches a second, and two spells each, on four cores of a very busy machine. It evicts pages at random, where the kernel would favour the cells.

| for one search | before | now |
| --- | --- | --- |
| MB read | 4.5, 4.6 | 4.5, 4.5 |
| ms of CPU | 19, 20 | 22, 22 |
| of that on the peers' own threads | 19, 20 | 6.0, 5.5 |
| ms for which those wait for the disk | 3.8, 7.8 | 1.3, 1.3 |
| p50, ms | 26, 24 | 29, 25 |
| p99, ms | 67, 95 | 93, 63 |

With 80,000 images the p99 was 50 and 94 ms. **So the aim of 60 is missed, and the p99 has not moved.** I had expected the threads to overlap their waits, but 1,100 pages take this virtual disk about as long whoever asks. Only fewer pages would help.
The gain is a thread that is free for other requests, for a tenth more CPU. It still waits for records, and for lookups whenever two fetches are running, so that a slow disk shows at the door.

## Writes that read

A new posting is tried against the image filter of every segment of its list, of which a bulk load leaves 20 to 40. A
false match costs a search through rows that have left the cache, on the peer's thread. At 16 images a block, one trial
in 360 was false by calculation. At 10 it is about one in 3,200, for 1.2 more bytes a posting. Readers take the number of
blocks from the file, so the format is the same.

In the load above, two machines each, the peer's thread waited for 289,000 and 302,000 pages before, and 61,000 and
60,000 after. It took 221 and 241 s before, and 200 and 140 after, on machines whose speeds differ by as much.

## Wrong guesses

- I blamed these faults for a sevenfold fall in the rate of publishing. I had misread a timer: it fell from 990 images a
  second to 760.
- My first comparison on those machines had single pages far worse, with a search p99 of 1.5 s against 0.11. But changing
  the program meant restarting every peer, and the holders then compared all their data at 500 to 900 MB a second for each
  machine. That run says nothing about pages. It is why [comparisons](replication.md) are now paced.
