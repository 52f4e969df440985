# A second word

Among 60,000 volunteers some have bad memory or a broken build, and every peer believed any holder for good. [The last section](#the-rules-in-070) has today's rules, and [an open bug](bugs/what-one-holder-can-still-do.md) what is left.

## What one holder could do

Each lie was first told by a simulated holder, among 16 peers and mostly among 100 too. Those marked * had not been foreseen from reading 0.6.0.

| lie | before | now |
| --- | --- | --- |
| an unknown level is open | 99 of 99 peers had to exit | none |
| the next level is open, while half are old * | 49 had to exit | none |
| a route with a high epoch, or for the whole ring | 99 misled for good | none |
| a route a few epochs ahead * | 99 misled | outbid within 20 s |
| others' words have retired | a complete search missed its image at once | nobody misled, and the liar is named |
| the network's clock is a year ahead | 99 took it | none |
| the shared time is near its end, in a frame or a telling * | 99 took it, and it would overflow a minute later | none |
| a configuration, announced, surveyed or called current in a proposal | strangers answered that a published image is not listed | refused |
| a write past the guards, or a stranger's forward * | a signed listing erased at all four holders | unsaved |
| a peer is gone, with the last stamp * | it could never contradict that | refused |
| "I owe records" | every search `partial` | for 5 minutes |
| a hub flips a bit in a fifth of its datagrams * | 3 of 3,029 acknowledged postings of other ranges lacked their copies | none |

Grades expire, and a peer states only its own region. We left both alone, and did not try them.

## Who checks a gossiped fact

Every peer learns every route and retirement, at about 16 routes a second.

| option | why not |
| --- | --- |
| every peer asks the holders concerned | 60,000 questions at four peers for each fact, and 30,000 facts in an import |
| only the first hop asks them | Nothing shows which hop is the first. A peer whose table has a flipped bit says that it only passes the fact on. |
| believe what has come along two links | Peers in a tree have one link. Among the others, four links are too few for a fact to spread from one team. |
| believe at once, and let those concerned spread a denial | Postings are written under false successors in those seconds, and a wide route has erased every true one. A denial is one peer's word too. |
| **ask whoever told the teller** | chosen |

By induction no honest peer has a fact that one peer made up, so any honest peer is a witness. The teller's own source is one that surely has it, and is asked only by its partners' partners. Only the first hop asks the holders.
`tests/models/seconding.pml` breaks without any one of six rules. None of the other options was built.

That would double the gossip's datagrams if all routes were checked. So an ordinary step is believed, and the range outbids a false one. That needs no new kind of fact.

## What it costs

In the simulator, against the commit before. Seeds 1 to 3, and one among 480 peers.

| | before | now |
| --- | --- | --- |
| `mosaic-stress calm`, 120 peers: datagrams a second | 4,769, 4,758, 4,822 | 4,799, 4,773, 4,760 |
| its search p99, ms | 53.7, 51.5, 52.9 | 51.3, 51.9, 52.3 |
| the same among 480 | 13,941 and 55.1 | 13,970 and 57.2 |
| one retirement reaches 200 lone peers that are 50 ms of round trip apart, s | 0.25, 0.55, 0.55 | 0.85, 0.75, 0.85 |
| an import of 2,000 does, s | 2.65, 2.35, 2.40 | 2.90, 2.95, 2.95 |
| its datagrams at each peer | 1,207, 1,213, 1,214 | 1,362, 1,349, 1,345 |

Seconding took 2.2 datagrams a peer for one retirement. The only steady cost is that of the cross-checks, a tenth of a datagram in a peer's second.
`partition_tenth` sent up to 2% more, and `two_machines_lost` 1%. On seed 3 the latter missed its limit for the busiest peer's reads, with 2.21 times the mean where it had 1.96. We did not trace that.
Nothing was measured above 480 peers, nor what a start with 120,000 routes pays. The gossip's benchmarks run without doubts.

## Wrong guesses

- **"An entry that three holders have and one lacks is that one's fault."** After an overload, writes that timed out got honest peers accused. Now the accused first compares its copy. In 57 random runs, 18 of them with recoveries and freezes, nobody was accused.
- **"Only a serving holder should second a plan."** After a power cut everywhere the holders denied each other's stored retirement, and 9 of 20 seeds found a vocabulary without it.
- **"A route that displaces nothing needs no check."** A restarted peer that fills its table from the liar becomes the second witness, and then all believe. So first routes are checked too, by 13 bytes each. Our first cure still believed them at once while the peer knew nobody to ask, and 15 of 15 were misled.
- **"The clock can follow the second highest reading."** A peer whose clock really is the fastest then dates its copies ahead, and an old copy passed for young. Now one peer can hasten the others by a sixteenth. That was [too little after it had run alone](breaking-home-lines-and-grades.md), so a decided configuration's reading counts too.
- **"What a holder finds in its own store is first-hand."** It is its first holder's word. One flipped bit in a forwarded retirement left an honest holder with a false plan for good, and the others named it for that.
- **"The shared time can refuse all large leaps."** One of three peers may have run alone for months, and its vote is needed. A leap only costs a moment, so the rule guards against overflow alone.
- **A checksum that is made just before sealing** would pass a test of flipped bits and protect nothing. A hub's checksums are made by the writer, and cover the second for which it holds the entries.

## Owed records

Nobody but the debtor can know of them, so there is no second word. Without a recovery they can only come from another lineage, and complete answers lacked them until their folder rejoined. So the claim lapses, and the health says so.
The price: a hand-in that takes over 5 minutes, or over an hour after a recovery, no longer keeps searches `partial`.

## Flipped bits

Before the hubs' checksums and the second look at missing entries, the liar flipped one bit in a fifth of its datagrams for 10 minutes, under two requests a second. Postings count unless their word, a word that handed them over meanwhile, or their record was at the liar.

| peers | seeds | postings lacking, wrong searches, exits, crashes | liar named | complete searches |
| --- | --- | --- | --- | --- |
| 16 | 39 | none | 39 | over 95% |
| 40 | 15 | none | 15 | 99.6% or more |
| 100 | 6 | none | 5 | 99.8% or more |

## The rules in 0.7.0

### What one peer's word is not enough for

| it says | a peer believes that if |
| --- | --- |
| a later [level](../docs/upgrading.md#levels) is open | 90% of the holders speak it, or two peers say so and fewer deny it. One is enough for a peer that knows no other, or that speaks the level and hears no other for 3 s |
| a word has retired | a second peer knows that too, or one of the word's other holders has stored the plan |
| a route is new to the peer, widens a range, keeps none of its holders, or leaps over 32 epochs | a second peer has one as new. A first route also counts if that peer knows none |
| any other route | it is newer. If it is false, the range decides epochs until it has outbid it |
| a peer's stamp has leapt by over 4,096 | a second peer has one as high |
| a configuration is decided | it has voted for that. Or a member tells it, and it keeps half of the holders within 32 epochs. Otherwise it asks the other members, and refuses if one has a lease. Where all voters must agree, a lease does not stop a `recover` that has just called the peer |
| the [network's clock](../docs/formats/replication.md#the-age-of-a-copy) is ahead | a second peer's is too, or a decided configuration shows it. One peer's heartbeats can hasten it by a sixteenth |
| the [shared time](juries.md#the-protocol) is over 10 years ahead | a second peer's is too |
| it owes records from another past | it began to say so within 5 minutes, or within an hour in a network that has had a `recover` |
| a batch is forwarded, or may pass the guards | a member of the range forwards it. Only seals, signed removals and postings' tombstones pass the guards |
| a writer gave it these entries, as a [hub](hubs.md#hubs) | they match the writer's checksums |

A peer neither uses nor passes on a fact that it doubts. It asks whoever told the teller, and then the holders concerned. So doubted news costs each peer one more exchange, and a round trip for each hop. After two minutes it gives up.

### Finding one

Every 20 s each holder compares the hashes of up to 16 entries with another's. A holder that lacks one compares its whole copy with the others, and has 3 minutes for that.
If it still lacks it, or the hashes differ, two more holders decide, and the one that is wrong is checked 32 times more.

A peer logs whom it has caught: by those checks, with news that nobody confirms, or with a configuration that members disprove. After three times in an hour its [health](../docs/monitoring.md#health) names that peer.
Nobody else is told and nothing is done, since a liar could turn that against the honest. A holder is also named for bad entries that its first holder has sent it, so suspect both. Stewards can [expel](../docs/members.md) either.

### Undoing a false route

If two peers have told one, the health of the holders that it hides names it:

```sh
mosaic steward revoke 0000000000000000/0@4294967295
```

Every peer then forgets that route, and the ranges tell theirs again. A retirement cannot be undone.
