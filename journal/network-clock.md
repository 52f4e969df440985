# Dating copies without a calendar

## The problem

Stores forget the deletion of a posting after an hour, so a copy older than that must be erased before it is filled. Its peer told the age by its calendar, which the guarantees allow to be wrong.
A reviewer, a model, restored a backup of 70 minutes among six simulated peers, with a calendar as far behind. That left 524 removed postings on the disks, and the control none.
A calendar that was ahead did the reverse, and made `recover` skip a good copy.

## Options

| option | why it lost |
| --- | --- |
| Compare epochs | A calm range stays in one epoch for weeks, so an old backup has the newest. |
| Force an epoch every 15 minutes | 145 votes a second at 131,072 ranges, each of which interrupts writes. |
| Ask a holder when it last saw this peer | It saw the peer a moment ago. It is the disk that is old. |
| Erase every copy after a restart | Each restart would copy the whole store. |
| Note the highest version that a store has forgotten | A posting's version comes from its record's range, so versions in one list have no order in time. |
| A running time for each range | It works, but needs a number for each claim in a heartbeat, and a rule for splits and rebuilds. |
| **One running time for the network** | Chosen. It takes the calendar's place and nothing else changes. |

Each peer counts on from the highest reading that it has heard. So the count keeps up with the fastest clock, and stands still while all are off, as the ageing of tombstones does.
It needs no migration: an upgraded peer hears the Unix dates in its own notes, and counts on from there.

A first thought was to send it only with surveys and epochs. But clocks may differ by 4%, which is an hour in a day, and an epoch can last longer. So heartbeats carry it too, at up to 6 bytes each.

A peer saves it once a minute, without a sync. Rounding up at each start would make the clock race in a large network, so it rounds down, and a copy counts as stale after 50 minutes instead of 60.
More than ten restarts of all peers within one absence could still hide a few minutes. That would bring back dead postings, and no image.

## The other uses of the calendar

| use | verdict |
| --- | --- |
| The right to found expired by it | A rule of safety: a disk that is rolled back can take the calendar along. It now expires by the machine's uptime, and at a reboot. |
| Stamps of statements and notes | They decide only between two forks. Within one past, a writer is made to pass the stored stamp. |
| The eras of sequence numbers | No replay rests on them. A wrong calendar costs a round trip. |
| The turns of hubs | A wrong one costs messages. |
| The kernel's stamps on datagrams | A jump makes those in the queue seem late or fresh, which sheds or admits a few requests. Leases do not use them. |
| Logs, the load generator's start, the page's labels | Only shown or measured. |
