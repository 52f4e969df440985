# Gossip along lasting links, and a directory without clocks

Large networks have since gained [a budget and a tree on each machine](gossip-budget.md). The figures here are from before that.

## The problem

Every peer wants all 60,000 peers, 120,000 routes and 250,000 words, so that a lookup is one hop. At 3% churn an hour about
16 routes change each second: 750 bytes of news a second, which each peer must hear at least once. Sixty peers share a
core, so what counts is datagrams. In a network of 16, the same code must spread news in milliseconds.

## Options

All figures come from the simulator with the real transport (`gossip_scale`, and `experiments/routing_variants.sh`).
This table is for 6,000 peers and 1.65 facts a second. Traffic is what one peer sends in a second.

| design | datagrams | bytes | copies of a fact received | 99% of peers reached |
| --- | --- | --- | --- | --- |
| compare digest trees whenever anything changed | 11.8 | 1,892 | 1.0 | 9.0 s |
| **news logs along 2 kept links a peer, digests only after a gap** | **3.3** | **533** | 3.5 | 7.8 s |
| the same, but sending a partner what it has just sent us | 3.4 | 745 | 6.3 | 7.9 s |
| 3 kept links | 5.3 | 846 | 5.4 | 5.3 s |
| 0.5 s between messages on a link instead of 2 s | 9.9 | 1,030 | 3.0 | 4 ms |

The last row flatters: the facts came 0.6 s apart, so no link ever had to wait, and each fact paid for a flood of its own.
That is what happens in a small or quiet network, and why the gap grows with the network: 1 ms for each peer, from 20 ms to 2 s.

Digests alone receive each fact once, but the trees always differ under steady news, and each descent takes three round
trips. Rumours pushed to random peers were not built: each peer has to send each fact about log N times, which is 8 KB a
second at full size, and a repair path is needed as well. Since a stale route costs only a redirect, we took the row with
the fewest datagrams over the faster ones.

## How it scales

| peers | facts a second | datagrams | bytes | half reached | all reached |
| --- | --- | --- | --- | --- | --- |
| 60 | 1 | 6.2 | 638 | 3 ms | 3 ms |
| 1,000 | 1 | 5.6 | 591 | 1.0 s | 2.1 s |
| 6,000 | 1.65 | 3.3 | 533 | 4.8 s | 9.9 s |
| 60,000 | 16.5 | 4.4 | 3,271 | 6.6 s | 11.9 s |
| 60 to 8,000 | none | 1.0 to 1.1 | 82 to 92 | | |

The peers of these runs keep one bit for each fact instead of the tables, so that 60,000 fit in 7 GB. We had estimated 2
datagrams at full size. It is 4.4, probably because two seconds of news just overflow one datagram, and each call has a reply.

| all start at once, with one contact | all know all | KiB sent: mean, contact, busiest other |
| --- | --- | --- |
| 60 | 0.4 s | 13, 105, 53 |
| 1,000 | 1.2 s | 89, 866, 446 |
| 8,000 | 5.2 s | 399, 6,434, 2,744 |

A peer follows at most 8 links and refers the rest to random peers, so the contact pays about 800 bytes for each joiner and
never serves them the tables. 60,000 starting at once did not fit the simulator, and is not measured.

One joiner fetched full-size tables of peers and routes (7.7 MiB) for 0.19 s of CPU, both ends counted, and grew by 9.0 MiB.
The starting design allowed 8. Rows are 40 and 48 bytes; 32-bit references to holders would save 1.8 MiB, but the chance that two of
60,000 ids share 32 bits is one in three.

## Which run of a peer is the newest

A counter on disk goes back with an old disk, and a calendar can be wrong. So every run starts at stamp 1, and when it hears
a claim about itself that would win, it answers with a higher stamp. That costs a restart one exchange, and trusts nothing.

## Forgetting the dead

Tombstones that count in digests must expire at the same moment everywhere, which again needs calendars. If each peer instead
keeps one for an hour from when it heard, a chain of joiners keeps it alive for ever. So digests leave tombstones out, and a
tombstone for an unlisted peer is ignored. A peer that still lists the dead one has a different digest, and gets the tombstone
when it fetches that leaf. The price: a peer that was away for longer than the expiry brings dead entries back, until somebody
picks one as a partner and reports it.

## Departed peers after a restart of all

The [promise check](promise-check.md) found up to 108 peers counted among 104, for minutes after all had restarted. A peer keeps the
last configuration of every range that it has left, for good, and at each start it put those routes into its empty directory. Their
holders were then listed as live and spread by gossip, though some had departed long before. No range had them as members any more, so only
a random probe could find them dead: one for each peer in 52 s at that size, and in 300 s at full size. A single restart would do the
same once the tombstones had expired. In the simulator, 131 peers counted 132 within 10 s.

| option | |
| --- | --- |
| keep the tombstones on disk | Not built. They expire and the configurations do not, and an old folder lacks them. |
| probe every peer that is only mentioned | Not built. After a restart that is all of them, and the count is wrong until the probe fails. |
| publish only routes that name this peer | Not built. An old folder has such routes too. |
| **count and spread only a peer's own word** | Chosen. It sends nothing new. |

A mention still gives an address, for routes and for the probes that join islands. Peers of 0.3.0 go on spreading theirs, and counting them.
Two tests and a benchmark had listed peers that run no gossip by naming them in a route. They now supply those peers' own word.

## What went wrong

Eight newcomers that were each other's contacts formed islands, and 7 of 40 foundings waited 8 s for a random probe to hit
an address outside. Probes now go only to addresses that are not listed as alive, and start 200 ms apart.

## Floods of news

A partner that falls more than a log behind catches up by difference, and once a few thousand facts have changed nearly every
leaf differs. Each such pull passes over whole tables, and a peer made two a second. With full-size tables and 1,000 new routes
a second (`gossip_scale tables 60000`), 30 s cost two peers 0.39 s of CPU, and sixty share a core. A peer now rests 50 µs for
each fact that a pull compared, which is 6 s at full size. The same flood costs 0.22 s, of which making the news is a part.

The gap between messages on a link now reaches its 2 s at about 550 peers instead of 2,000. Among 480 peers any trickle of
splits had cost 9 datagrams a second, and now costs 2 to 3. News reaches all of 1,000 peers in 7.1 s instead of 2.1, and the
rows above for 60 and 1,000 peers are from before that.
