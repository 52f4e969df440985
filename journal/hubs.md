# Collecting postings at hubs

## The problem

On 40 machines a datagram costs about 0.2 ms of a machine whatever its size, and publishes sent nearly half of them. We counted
by kind among 2,400 simulated peers with 951 words and 80 publishes a second. [A patch](experiments/write_census.diff) to
`mosaic-stress` opens every datagram, and has the variants below. Each figure is one run of 800 publishes. The counts of syncs
include votes, and differ by up to a quarter between builds, so compare them only within a table.

| datagrams of one publish, with their acks | direct | through hubs |
| --- | --- | --- |
| version, intent, catalogue entry and done mark | 8 | 5 |
| the record, to its first holder and on to three more | 80 | 78 |
| shares, to hubs | | 48 |
| postings, to first holders | 391 | 37 |
| postings and small entries, on to the other holders | 123 | 117 |
| **in all** | **602** | **285** |
| syncs | 50 | 43 |
| publish p50 and p99, s | 1.32, 1.89 | 1.02, 1.13 |
| the busiest second of any peer's writes, in and out | 763 datagrams, 263 KB | 809 datagrams, 681 KB |

We had expected cheap wins, and found none. The burst was already paced, at 16 first holders each 20 ms. Fragments drew no
receipts. Two thirds of the datagrams were a write of about 200 bytes or its ack, and only sharing them with other publishes can help.

## What we chose

[The last section](#hubs) describes it. The wait moves from the first holder to the hub, and does not add to it.

| choice | why |
| --- | --- |
| A zone is a set of first holders, not a stretch of keys | A team's ranges lie all over the ring, so it would hear from several hubs. |
| The hub is a serving holder of a hashed key | Suspension already keeps slow and dead peers out of those, with no new judging. |
| The hub makes one write of everything, and calls a refused key unsaved | Each publish then hears its refusal first-hand, so guards mean what they did. A write for each sender would cost the hub and the holder a parcel for nearly every posting. |
| Each sender is answered when its own keys are | One stalled team would otherwise hold up every publish of the turn. |
| The schedule follows from the number of peers, rounded up to a power of two | All agree without a message. We first planned to measure the network's rate at each holder, but a team with no word sees none. |
| A hub stops waiting when nothing comes | That needs no measure of the rate either. |

A hub's late write is no worse than a late datagram: it starts none later than 2 s after it began to collect, and a posting
is outranked by any later tombstone.

## What each change gains

| one part changed, among 2,400 peers | datagrams | syncs | p99, s |
| --- | --- | --- | --- |
| all parts | 286 | 57 | 1.14 |
| catalogue entries and done marks go directly | 296 | 60 | 1.11 |
| first holders gather again after the hub | 281 | 52 | 2.33 |
| 26 zones, not 13; the busiest second has 355 KB, not 652 | 306 | 54 | 1.10 |

**Wrong calendars** were the surprise. We took them to cost only the sender's own messages. But its lone shares made 200 teams flush at once,
and an early share made a hub close before its turn had ended. In these runs 5% of the calendars are off by up to 1 s, and the rest by up to 20 ms.

| | datagrams | syncs |
| --- | --- | --- |
| the first version: right calendars; wrong ones | 287; 319 | 54; 71 |
| **a hub closes by the mean arrival, and a brief collection waits at the holders**: right; wrong | 285; 307 | 43; 51 |
| the same with holders that gather for 900 ms, not 750, and so until the next hub's write: right; wrong | 286; 295 | 57; 56 |

We dropped the 900 ms. At 2 publishes a second it made the median 1.14 s, against 0.96 s without hubs. With 750 ms it is 0.90 s,
and a publish costs about 1,650 datagrams with hubs or without, since nearly every posting then has a flush of its own.

**Larger networks** do not fit the simulator, so we forced their schedules on 2,400 peers, with a pause for the hub's longer burst.
Each team then gets the traffic that it would get there, but a hub's own burst is not reproduced.

| schedule of | zones, hold | datagrams | syncs | p50, p99 in s |
| --- | --- | --- | --- | --- |
| 12,000 peers, at first | 26, 0.5 s | 347 | 69 | 0.64, 0.79 |
| **12,000 peers** | 26, 0.7 s | 323 | 56 | 0.83, 0.94 |
| 60,000 peers, at first | 52, 0.25 s | 372 | 44 | 1.30, 1.70 |
| **60,000 peers** | 52, 0.35 s | 361 | 44 | 1.39, 1.90 |

Direct writes would take about 790 datagrams among 60,000 peers, by arithmetic. 12,000 real peers showed that the first hold was too
short: each team flushed 2.3 times a second, and a publish added 84 syncs and 498 datagrams of all kinds. That run has not been repeated.

## Real peers

| a publish, direct and through hubs | datagrams | CPU, ms | p99, s |
| --- | --- | --- | --- |
| 720 peers on four cores, two spells each, less the idle cost | 527, 509; 295, 293 | about 35; about 24 | 1.35, 1.12; 1.06, 1.06 |

On 40 machines with 2,400 peers and their share of the load, one run each, a peer's second went from 60 datagrams and 5.3 ms to 44 and 4.25, and search
p99 from 38 to 32 ms. Publish p99 rose from 1.3 to 2.1 s. On loopback we saw the same 2.05 s while words split: refused postings went
through a hub a second time. They now go directly.

**The datagrams are halved, and the CPU is not.** What remains follows the flushes: 44 syncs, with 200 wake-ups of main threads and 195 of
sync threads. A trace showed no needless wake-up in a flush.

## Faults

`mosaic-stress`, one seed each. Slow faults strike 5% of the peers. The rows are of several builds, but each pair is of one.

| publishes within 5 s, and their p99 in s | direct | through hubs |
| --- | --- | --- |
| `stutter_90`, 540 peers | 99.85%, 3.95 | 100%, 3.45 |
| `stutter_75`, 540 peers | 100%, 3.54 | 100%, 3.23 |
| `loss_50`, 480 peers | 100%, 3.29 | 100%, 1.49 |
| `partition_tenth`, 480 peers | 92.5% | 91.3% |
| no fault, 360 peers 200 ms apart | 99.72%, 4.07 | 100%, 3.07 |

The first schedule of 60,000 peers had 99.85% and 3.98 s under `stutter_90`, as direct writes did. A hub's write has skipped the patient
sockets since, which takes up to 0.5 s off that schedule, but we did not repeat the row.

## Not kept, or not built

| design | gain | why not |
| --- | --- | --- |
| a hold of 1.5 s | 36 datagrams a publish, among 540 peers | A publish that met a new stall took 4.6 s, which leaves too little of the 5. |
| entries that leave out what the one before has said | about 25 datagrams, by arithmetic | It is a second format for entries, and saves no wake-up. |
| four hubs for a zone among 60,000 peers, with a hold of 1 s | a third of a hub's rate of arrivals | Their writes would have to reach each team together, or cause a flush each. |
| two levels of hubs | none, by arithmetic | Each level costs about 50 datagrams, which is what it saves. |

Hubs are chosen without regard to regions, so across regions they add a round trip.

## The rules in 0.7.0

### How long writes wait

A busy first holder **gathers** writes, so that each holder syncs many at once. A quiet one passes each on at once.

| write | gathered for at most |
| --- | --- |
| to more than 16 first holders, such as a publish's postings | 1.5 ms for each peer of the network, from 40 to 750 ms |
| to a publisher's catalogue, whose 256 keys a whole network may be writing | 0.5 ms for each peer, from 40 to 250 ms |
| any other, and a word's handover | 0.5 ms for each peer, from 40 to 100 ms |

From 334 peers on, a write to more than 16 first holders and its reply are [patient datagrams](../docs/formats/datagrams.md#patient-datagrams),
which may each wait 250 ms more. From 350 peers on, [hubs](#hubs) do most of the waiting for a publish.

### Hubs

In a large network a publish has only a posting or two for each of hundreds of first holders. So from 350 peers on (`--hubs-from`), publishes
share their messages. First holders are divided into **zones**: 5 among 350 peers, and 52 among 60,000. A publish sends each zone's **hub** its **share** of the entries.
The hub collects the shares of all publishes for up to a second, or less in a quiet network, and sends one message to each first holder.

Peers take turns as hubs, by the time of day. One with a wrong calendar or a stale directory picks another hub, which only costs messages.

The first holder does not gather again what a hub has collected. A peer that is [graded](grades.md#slow-holders) slow is passed over as a hub.

A bulk publisher is its own hub, in networks of 96 to 2,048 peers. That begins when its unfinished writes of the last moment come to 128 KiB, and to 1 KiB for each first holder.

Each entry passes the hub with a checksum of two bytes, which the first holder checks. A hub stores nothing and decides nothing, so a share may go a second way:

| if | then |
| --- | --- |
| the hub is silent 0.3 s after its usual time, or has not finished 2 s after it | The share also goes to the zone's **reserve**, where the other late shares meet. The [retry account](retries-and-overload.md#retries) pays, and nothing is sent under [pressure](door-by-age.md#the-rules-in-070). A hub that has answered is waited for while any machine's grade is 0.3 s or more. |
| the hub has no room | Up to five reserves are asked. |
| a first holder has refused a key, for example because its word has retired | The publish writes that key directly. |
| a key is unsaved 4 s after the usual time, or later under pressure or beside such a machine | The same. It is the last resort, since it meets the same first holder at many times the messages. |

`mosaic_hub_shares_repeated_total` and `mosaic_hub_shares_unsaved_total` count those shares, and should be small beside `mosaic_hub_shares_saved_total`.
