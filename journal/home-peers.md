# Bulk commands, slow lines and routers

## What a job is

`--jobs` counted threads that each had an extractor and one request, so the number of cores also set how many requests could
wait for the network. A write waits for its holders' batches, and removing a folder also extracted every picture again just
to learn its id. Now the cache that lets a publish resume supplies the ids, and 64 jobs share a pool of extractors.

100 photographs, 8 peers, two busy cores, both with the cache and the new extractor; two runs each:

| seconds | a job is a process | 64 jobs and a pool |
| --- | --- | --- |
| remove | 0.81, 0.73 | 0.29, 0.25 |
| remove, 80 ms round trips | 3.15, 3.35 | 1.22, 1.22 |
| publish | 3.82, 3.92 | 3.88, 4.50 |
| publish, 80 ms round trips | 6.09, 6.57 | 4.03, 5.45 |

Publishing on loopback is bound by the cores either way. Searches keep to 20 jobs: they hardly wait, and more would only
lengthen other users' queues.

A restart looked like the next gap, at 2.5 s. But the restarted peer answered a complete search after 20 to 36 ms. The rest is
its former self's lease running out, which only writes wait for, so we left it.

## An upload limit that was kept, and useless

`--max-upload` had a unit test and had never met real peers. Measured by the kernel, in network namespaces, with all six peers
at 500 kB/s: the busiest second had 547 kB, and every search was complete during a join and under four times the publishes
that fit. Part of the excess was headers, which are now counted; the rest is exempt traffic.

But at 50 kB/s, of 433 publishes offered to the limited peer at 30 a second, **1** was acknowledged. Up to 128 shared the line,
so all were slow, missed their deadlines and were sent again. The door did not see it, since it watches reads, and those jump
the queue. `mosaic publish` of 40 images met the same fate:

| limit | release 2569852 | now |
| --- | --- | --- |
| 50 kB/s | gave up after 72 s, with 12 saved and 3.8 MB sent | 47 s, 2.4 MB, 50.8 kB/s with Ethernet's headers |
| 100 kB/s | 27 s, 2.8 MB, 104.5 kB/s | 24 s, 2.4 MB, 101.6 kB/s |

Searches had the same fault: twenty at once through 100 kB/s need most of their 2 s just to be sent, and a test got a partial
answer on a crowded machine. They are now limited in the same way.

A peer now runs only as many publishes as its line carries in 4 s. Refusing by the length of the upload queue was the first idea,
but a publish sends almost nothing in its first two steps, so a whole burst would pass before the queue showed it. Refusals fall
on jobs at random, and one could be unlucky for a minute, so a command's patience starts again whenever another file gets done.

Still open: placement does not know a peer's limit. With one holder at 50 kB/s among five without a limit, searches at the others
were unaffected, but in one of three phases their slowest publish took 2.5 s, against 0.1 to 0.3 s.

## Routers

`--client-only` worked at the first try behind a router that picks a new port for each destination, also across a change of its
public address, and so did a forwarded port with no loop-back. Only the words were wrong: the status said that a client had been
"reached at 0.0.0.0", and the manual that a restart needs only `--data`.

The service unit passes `systemd-analyze verify`, and its command works as an unprivileged user with no home. It has not been run
under systemd itself, so `DynamicUser` and `LoadCredential` are untried.
