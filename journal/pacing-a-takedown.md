# Clean-ups follow the queues, and a bulk remover follows its clean-ups

A removal is acknowledged after a few small writes. Its clean-up then costs as much as a publish, and passed no door. So 64 clients removed 500 images a second, and every first holder began its clean-ups at the same tick.
Those filled the cores until the door held background work back, which it then did for 20 s. Meanwhile a search for the removed picture read hundreds of dead records.
Among 120 peers, other users' p99 was 1.6 s in 0.6.0, and [127 ms against 29](sounding-the-crowd.md#takedowns) once searches no longer chased removed strangers. The aim was 1.5 times the calm one.

## What we do

- **A gap that follows the queues.** A first holder begins clean-ups in batches of eight. The gap doubles if a search would wait a millisecond, and shrinks by a quarter otherwise. It starts at half a second, since a takedown begins at all peers at once.
- **A share that no overload takes.** The gap has a bound. While the door holds background work back, one clean-up at a time passes it.
- **The remover waits.** The tombstone's receipt says how far behind that publisher's clean-ups are, and the answer waits for that, up to 3 s. The wait comes after the write, since a removal may be urgent.
  Only first holders can tell a bulk remover: its requests may each go to another peer. A backlog of 256 in the network is free.

A fixed rate was not built. The clean-up that fills two cores under 48 peers is nothing to 48 machines.

## Measurements

48 peers on two cores had 1,000 pictures and 1,200 copies of one, which 64 clients removed. Others sent 25 searches a second, and two a second asked for that picture. The calm p99 was 23 to 31 ms. Each row is one run, on a crowded computer.

| | others' p99, ms | the picture's p50 and p99, ms | records read in 30 s | removals a second |
| --- | --- | --- | --- | --- |
| no pace | 226 | 138, 1,352 | 23,484 | about 400 |
| one clean-up at a time | 74 | 62, 212 | 5,429 | 21 |
| batches of eight, and a wait of an eighth of a gap for each waiting one | 150 | 55, 536 | 6,697 | about 70 |
| **batches of eight, and a whole gap for each** | 118 | 64, 386 | 6,828 | about 55 |

So the aim is **missed**: the p99 is still four to five times the calm one. The worst seconds are the first four, in which the free backlog is made. Afterwards the slowest search of 2 s took 45 to 100 ms.
One at a time was gentler, but at 21 a second a museum's 20,000 take a quarter of an hour. Clean-ups now travel through hubs in large networks, which was not measured.

Eight peers then lost 20,000 copies in 175 s, in one run. A search for the picture was complete at once after the last removal, in 16 ms, where it had been `partial` for over 20 s. Others' p99 was 358 ms in the first 20 s, against a calm 48.
Before that, two searches a second among those 20,000 had raised it to 781 ms, since their rolls filled the two cores.

**A wrong guess** was that a slower takedown takes less of the cores. Clean-ups that go one at a time share no message and no sync: 21 a second took 0.7 cores, about what 70 in batches take.
