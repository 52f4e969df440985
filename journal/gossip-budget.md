# A budget for gossip, and a tree on each machine

## The problem, and how we knew

In the [first design](gossip.md) every change reached every peer 3.5 times, and always from another machine. A partition among
6,000 peers [showed](overload-collapse.md) that this can keep a network saturated. A start of 60,000 has the same shape: each
peer needs 2.4 MB of peers, 6 MB of routes and 16 MB of words. That is 1.5 GB for a machine of sixty, whose link carries a few
hundred Mbit/s. On 240 real peers the words alone took 85 s.

## Options

Only the last was built. The others were set aside by arithmetic.

| design | why not |
| --- | --- |
| pulls alone, under a budget | A pass over the routes names 0.5 MB of hashes, or 50 s of the budget, and news needs about ten such hops. |
| set sketches, or a deeper digest tree | They make a pull cheaper, but every fact would still cross to a machine sixty times. In a tree pulls are rare. |
| ids first, then the facts that are lacking | About 70 bytes for a route instead of 170. The ids alone are 170 MB for a machine at the start. |
| one budget at the receiver, which useful facts refill | A link that lags brings only duplicates and earns nothing. After an import it would be clogged for half an hour. |
| **a gateway and a tree on each machine, and a rate for each link** | |

The log now names facts instead of copying them, in 16 bytes each. So it can be long enough to hold a whole table, and a flood
becomes a queue where it used to become a pull. A fact that is outdated while it waits is never sent. Each entry notes who
sent it, which replaced the sets of hashes that kept echoes down.

A start needs a hundred times the budget, and no peer is told when one is under way. A table that has just doubled is therefore
taken to be filling, and its additions are exempt for 3 minutes. That cannot feed an overload, since changes are never
exempt and a table cannot double often. We rejected an allowance for the first minutes of a run: it would miss a later import,
and be spent on the first fault instead.

Words may save up 3 minutes of the budget. A change in what is popular should split about 3,000 words within a minute, and a reader with
a stale word goes to the very holders that the split was to relieve.

## Results

`gossip_floods 600 60 17 30000`: 600 simulated peers on 10 machines, with 131,072 routes and 30,000 facts of 540 bytes. One run each.
Figures are for a peer's second, before → after. CPU is the simulator's, on a shared machine, and varied by half between runs.

| | seconds | KB sent | of which to other machines | CPU, ms | stale routes at the end |
| --- | --- | --- | --- | --- | --- |
| start within 30 s | 35 → 34 | 2.6 → 1.6 | 2.3 → 0.3 | 0.08 → 0.06 | |
| all routes at once | 19 → 15 | 377 → 455 | 340 → 17 | 9.7 → 5.8 | |
| all words at once | 115 → 19 | 163 → 951 | 147 → 36 | 1.4 → 3.9 | |
| 16 routes a second | 60 | 3.2 → 1.1 | 2.9 → 0.08 | 0.23 → 0.12 | 56 → 28 |
| 200 a second | 60 | 37 → 10 | 33 → 0.4 | 2.2 → 0.8 | 776 → 507 |
| 2,000 a second | 30 | 62 → 17 | 56 → 0.9 | 4.1 → 1.3 | 37,643 → 41,312 |
| catching up with that | 214 → 182 | 35 → 13 | 31 → 0.5 | 2.3 → 0.9 | |
| a third cut off, 1,000 a second | 20 | 64 → 17 | 52 → 0.9 | 3.9 → 1.3 | 11,452 → 12,813 |
| the first of the heal | 10 | 75 → 22 | 63 → 7.2 | 6.9 → 1.3 | 6,883 → 9,703 |
| the rest of it | 99 → 46 | 13 → 13 | 12 → 0.9 | 0.8 → 0.6 | |

The 17 KB include 10 s of savings. These are means: a gateway took in up to 80 KB a second in the floods, and 300 in the heal.

- `gossip_scale news 60000`: 2.8 datagrams and 1,136 bytes a second, 1.05 copies, all reached in 4.3 s. It was 4.4, 3,271, 3.5 and 11.9 s.
- 15,000 peers that started machine by machine over 30 s all knew each other after 36 s. A start of 60,000 does not fit the simulator.
- 240 real peers on 6 cores had the words 17 s after the import had returned, for about 0.35 s of CPU each.
- `network_scale 1200`, all traffic: two lost machines cost 10 KB a second instead of 21, and the 40 s after a heal 10 instead of 21.
  The two commits also differ in balancing.
- The first profile had a fifth of its time in looking for wider routes that never existed, and a tenth in moving rows. The table now knows
  its widest row and halves its slices as it grows. Taking in the routes fell from 0.15 s to 0.085 s, and a joiner's tables from 9.0 to 5.7 MiB.

## What got worse

- **A peer that is alone on its machine still hears each fact three times**, so its 12 KB buy 60 to 80 routes a second. Among 1,000
  such peers, 200 a second for a minute cost 13 KB a second instead of 37, but took 126 s to catch up with instead of 8.
  They took in 21 MB for the routes and 54 MB for the words, as a gateway would. Ids first would be the cure.
- A joiner's pull is paced, and takes 5.5 s for full-size tables where the simulator had shown 0.06.

## What went wrong

- The first start of 15,000 took 244 s, though none of up to 6,600 had been slow. Twenty-two peers of one machine had stopped hearing news.
  A machine's second peer has only one possible parent, and later peers could take all its places. It then counted links to its
  own descendants as stopgaps. Now a mate displaces one that ranks later, and no mate is a stopgap.
- A displaced mate first learned of it at its next call, and starts of 120 peers went from under 1 s to 4. It is now told.
- Floods were first recognised by large messages. A link at its budget sends small ones, so links went on being replaced and compared,
  and the test of the bound failed. The sender now says that it is behind.
- We guessed that naming all mates on a new link would shorten a start. Among 7,200 peers it took 9.0 s either way, so it is not in.

## The rules in 0.7.0

### Finding peers

| event | what happens |
| --- | --- |
| a peer joins | It calls an address from the invite, and fetches the directory and the vocabulary from another peer. In a large network that is one on its own machine, if there is any. |
| a peer restarts | It calls addresses that it saved in its data folder, so the invite's peers may be long gone. Its address may have changed. It saves them anew within a second when fewer than 16 of those peers are alive and it knows others. |
| something changes | [Gossip](#the-rules-in-070) reaches 50 peers in milliseconds, and thousands in about 10 s. Until then a stale route costs a redirect. |
| all known holders of a key fail | The peer asks one peer near the key and two random ones for a newer route. It does so up to four times a second and for four ranges at once, while its [retry account](retries-and-overload.md#retries) lasts. |
| a peer dies | It is listed as gone for a week, or for an hour while more than 256 are gone. A peer wrongly listed as gone corrects that at once. In a large network, a peer that finds most others silent lists none of them. |
| all peers restart at once | Only peers that announce themselves again are listed as live, so departed peers do not reappear from old folders. The list of gone peers starts empty. |
| a partition ends | Peers keep probing gone peers, every 2 to 4 s in a small network and every minute in a large one. |

A `--client-only` peer asks for news once a second. Nobody calls it, and it is not listed.

### Links

Below 96 peers each has about four links to random others, news passes in milliseconds, and gossip has no budget.

From 96 peers on, the peer with the lowest address among those with one `--machine` label is that machine's **gateway**. Only
gateways have lasting links to other machines. The other peers form a tree below theirs, so a fact reaches a machine about three
times and each of its peers once. A peer whose parent falls silent finds another within about 12 s.

A partner that leaves three calls unanswered is listed as gone. In an [overload](constant-control.md#a-queue-is-no-death) each call waits up to 8 s instead of 2, and the link ends without a report.

### The clock

News along a quiet link goes at once. After that the link rests, and gathers what comes meanwhile into one message.

| link | rests for |
| --- | --- |
| within a machine | 4 s. For news of peers it is shorter below 550 peers: 8 ms for each beyond the 48th |
| between gateways | 0.25 to 1 s, and less the more peers a gateway serves |
| of a peer on a machine with fewer than 4 | 4 ms for each peer beyond the 48th, up to 2 s |

A link without news has an exchange every 6 s. So a peer in a tree sends a third of a datagram a second when idle, and a half while little changes all the time.

### The budget

News beyond a link's **allowance** waits, and the topics that are behind share it equally.

| | on a machine with 4 peers or more | otherwise |
| --- | --- | --- |
| news along one link, at an idle peer | 12 KB a second, or 250 routes | 3 KB a second |
| the same under load | what searches and writes leave of ten datagrams a second, and at least 3 KB | 3 KB a second |
| links that bring all the news | 1, or about 4 at the gateway | about 4 |
| catching up on a new link | 3 KB a second, or as for news at the gateway | 3 KB a second |

[Congestion](door-by-age.md#the-rules-in-070) of 60 ms halves these rates, and more lowers them further. A peer passes the news on to at most six of its own machine.

Unused allowance is saved for 10 s. For news of peers it is 6 minutes, so that all hear quickly of an outage, and for catching up 5. A change of a peer's flags is [abridged](news-after-a-loss.md).

A table that has doubled within the last 3 minutes is being filled, as after a start, a founding or an import of words. Its
additions are exempt from the budget, wait at most 1 s at a link, and pass at up to 10,000 facts or 1 MB a second.

### What is news

A partition that cuts off a tenth of the peers suspends a holder in a third of the ranges. Among 60,000 peers, those routes would use up the budget for minutes.
So from 96 peers on, a route goes on naming a holder that is suspended or has restarted, and the news is one fact about that peer. That a peer is merely late is no news.

| change to a range | its route is gossiped |
| --- | --- |
| the range splits or is rebuilt | at once |
| a holder is replaced or added | once no newcomer is filling, or after 2 to 4 minutes. At once if the replaced one is not listed as gone or slow |
| a holder is suspended, restarts or returns | only if fewer than two of the named holders serve |
| another stands in for it, or the order changes | also if that lasts for 2 to 4 minutes |

Readers pass over a peer that is listed as gone or slow, and writers try the next in line. A holder that is asked in vain says who serves just now, which the asker keeps for 10 s.
[The journal](routes-without-suspensions.md) has the figures.
