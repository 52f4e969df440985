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

## What is left

A cold lookup still waits for its pages one after another, on the peer's thread. Its stages already know every address in
advance, for the processor's cache, so the same places could ask the disk.

## Wrong guesses

- I blamed these faults for a sevenfold fall in the rate of publishing. I had misread a timer: it fell from 990 images a
  second to 760.
- My first comparison on those machines had single pages far worse, with a search p99 of 1.5 s against 0.11. But changing
  the program meant restarting every peer, and the holders then compared all their data at 500 to 900 MB a second for each
  machine. That run says nothing about pages. It is why [comparisons](replication.md) are now paced.
