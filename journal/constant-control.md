# A control plane of constant work

## The problem, and how we knew

Among 60,160 peers, ad6085a2 logged 353,000 suspensions for under 100 departures. A peer's control datagrams rose from 9.6 a second to between 46 and 68, and were at 55 a minute and a half after the load.
Those machines bear about 35 in all. The aim is 4 when idle, 8 under any load, and 4 again within 15 s, with no drops and under half an epoch a peer.

Reading the code showed these loops. The gains are arithmetic, and count replies. The rates are the large run's, idle and overloaded.

| lateness caused | gain | measured | now |
| --- | --- | --- | --- |
| calls to all six voters, since the majority is just the four holders | 3 to 36 | heartbeats 3.6, 28 | a majority is free, the rest is paid |
| strikes, and so calls to witnesses and probes | 3 to over 12 | the same | excused, and paid |
| four surveys every 1.5 s, only to explain the health | 32 | surveys 0.15, 10 | one among teams, excused, and paid |
| searches for holders, then reports of their death | 12 a range, and 48 | the same | one for ranges with like members, excused, and paid |
| seeking a witness | 8 | 0, 1.1 | excused, and paid |
| epochs, 8.7 for one suspension | 21 syncs | 80 to 90 datagrams each | excused; repeats are paid |
| resignations, repeated every 100 ms | 20 | 0, 1.2 | paid |
| false deaths, whose denials reset every range's pause | 48 a try | offers 0.2, 6.5 | no reset among teams |
| skewed reads, and so moves | 144 a look | the same | wait, or are paid |
| news of slowness | 60,000 hearers | 9,900 slow | only a suspension is news |
| a backlog at 12 KB a second, saved for 3 minutes | 10 a link | gossip 4, 30 | clocked, and yields to load |
| new gossip links, and their pulls | over 12 a link | fetches 0.15, 2.1 | calls wait longer, and blame nobody |

`bench/starved.py` shows the collapse on one computer: 528 real peers on 16 "machines" behind queues of 4 s. Two machines are slow and four middling.

## What we built

[The last section](#a-queue-is-no-death) has the rules, and [another entry](gossip-budget.md#the-rules-in-070) those of gossip. There are four changes: the **excuse** with its reprieve, the **account**, **clocked gossip**, and fewer idle **chores**.

The account is not the transport's retry account. Replies fill that one, so load would earn control calls just when there is no room for them.

## The road there, on real peers

One run a row, on six cores that builds also used, and all with the old door, which admitted 39 to 61% of the searches and completed under 7% of those.
Rates are control datagrams in a peer's second, **without the keepers' polls** of 1.1 to 2. The first two rows are from an earlier study. From the fourth row on, words no longer split for harmless reads.

| build | idle | under load | 15 s after | epochs a peer | suspensions; drops |
| --- | --- | --- | --- | --- | --- |
| ad6085a2 | 5.8 | 33.2 | 29.8 | 9.8 | 1,688; 343 |
| a prototype with no strikes at all among teams | 4.8 | 9.0 | 5.8 | 0.22 | 29; 0 |
| account, clocked gossip, and an excuse of ten times the congestion | 4.4 | 17.1 | 18.8 | 7.0 | 1,116; 0 |
| and a slow holder is borne while two machines say that they are congested, or 5 s if it has a queue | 4.8 | 9.7 | 14.9 | 4.6 | 713; 1 |
| every slow holder is borne for 4 s | 5.3 | 9.9 | 14.9 | 1.9 | 456; 0 |
| the excuse grows with each congested second | 4.6 | 7.6 | 4.3 | 0.50 | 68; 0 |
| without the 4 s | 4.8 | 6.7 | 6.0 | 1.8 | 335; 0 |
| 1 s, or 8 behind a deep queue; fewer chores (two runs) | 3.9, 3.9 | 6.1, 6.0 | 4.0, 4.3 | 0.66, 0.51 | 110, 95; 0 |
| 1.5 s, or 8 if another member has a queue too | 4.6 | 6.4 | 3.7 | 0.15 | 32; 0 |

Those builds met the old door. With [the new one](door-by-age.md), the final rules gave 4.1 idle, 5.6 under load and 4.6 afterwards, with 0.64 epochs a peer, 104 suspensions and no drops, in one run.
So **the bound under load holds, and the others are just missed.** What is over 3.7 when idle is looks for a move.

## Each change alone

`DeepQueues` puts 128 simulated whole peers behind queues that they did not make, for 40 s. Each row leaves one rule out of a build shortly before the last. Figures are control datagrams in a peer's second, and epochs in that time.

| | queues at all machines | epochs | at a third of them | epochs | 15 s after that |
| --- | --- | --- | --- | --- | --- |
| ad6085a2, with the old door | 22.1 | 110 | 26.7 | 324 | 9.3, over 20 s |
| all rules | 7.5 | 0 | 7.5 | 33 | 3.7 |
| without excuse and reprieve | 15.0 | 108 | 16.8 | 226 | 6.4 |
| without the reprieve | 7.5 | 0 | 10.3 | 137 | 4.0 |
| without the account | 12.6 | 0 | 12.1 | 33 | 3.6 |

The test's last 10 s end before the moves that waited for the overload, which begin about 30 s after it. The chores took polls of words from 0.4 to nothing on real peers, and samples from 0.2 to 0.07 by arithmetic.

Gossip alone, by `gossip_floods 300 60 15 8000`, which is smaller than the full tables. One run each, before → after:

| | datagrams in a peer's second | seconds until all have caught up |
| --- | --- | --- |
| all routes at once; all words | | 6.5 → 5; 7.0 → 6 |
| idle | 0.6 → 0.4 | |
| 16 routes a second | 2.7 → 1.3 | **4 → 18** |
| 200 a second | 12.8 → 10.1 | **5.5 → 21** |
| 2,000 a second | 19.4 → 15.3 | 134 → 138 |
| a third cut off, 1,000 a second | 20.4 → 16.1 | 48 → 53 |

Steady news of routes thus reaches the last peer of a tree four times later, at half the datagrams. These peers have no load, which would cut the allowance to a quarter.
`gossip_scale news 12000` reaches all in 5.3 s for 2.2 datagrams, as before (5.4 s, 2.35). Its table grows from nothing, so it shows only the rule for filling. We did not run it at 60,000.

## What failed, and wrong guesses

- **We guessed that the congestion says how long the queues are.** A log of every try showed 0 to 5 ms at the peers of quick machines, while their mates' round trips took 4 to 8 s.
  Only the flag that the peer is congested was right. So the excuse adds up the seconds of that flag. One flicker then costs a real death 3 s, and not 30.
- **We guessed that a queue comes slowly enough to be seen.** Strikes convicted a holder 1.5 s after the flood began, before its first late reply had arrived.
- **Bearing every slow holder for 4 s** took the p99 of publishes beside a capped machine to between 6.7 and 7.7 s, where 5 are promised. With 1.5 s it was 5.5, and with 1 s and the new door 5.6.
  That door sheds at the capped peers, so their queue hovers at the half second of a strike. The wait now counts from the holder's first word of congestion, and that word is a strike. Four seeds then gave 4.75, 3.7, **7.9** and 3.65 s on 20 machines, and 2.4 to 4.25 on 40.
  In the third, one team had a dead holder, a capped one and a third that felt congested. And in an overload [some are still suspended](bugs/an-overloads-first-suspensions.md).
- **The excuse first held back strikes too.** A capped peer then told of none against others, which is part of what convicts it.
- **We kept the strikes,** unlike the prototype. A capped line or a lossy one is never silent, and writes would wait for it for good.
- **Savings broke the bound.** With a call a second and 64 saved, heartbeats alone took 9.1 to 9.4 in the simulator. With half that, and the savings kept back in an overload, they take 7.
- **Two late neighbours were first taken for an overload,** as in the table above. Two volunteers on bloated lines then made a death beside them hold writes up for 33 s, for as long as they stayed. It now takes most neighbours, and does not add up.
- **A listener never times its caller.** So a long round trip from the overload stood for good, and it called a witness each second instead: 3.9 heartbeats afterwards, for 3.2. Round trips now count for 8 s.
- **A rest of 4 s made new tables take 17 s** to reach 120 peers, since their last message is never full. Additions to a table that is being filled wait 1 s at most. With a quarter of that, `gossip_scale` sent 6.8 datagrams a second.
- Followers among teams probed their first holder for 30 s after any write, at 0.4 a second. They now wait for a complaint. In a small network that missed a first holder with a low upload limit, so there they still do.

## What is left

- **The bound is not absolute.** An epoch's first try is free, as are trials, so real deaths and returns cost what they did: about 50 datagrams a range. News of peers may burst after an outage.
  One configuration for each team would cut the first to a ninth, and one fact for a whole machine the second.
- **The flag of slow peers stays** for suspended holders. It stands in for 8.7 routes, and goes with the suspensions.
- **Looks for a move** make the idle figure vary. Each asks over 70 peers, and they come in the minute after a bulk load or an overload.
- **Ended seats** are still walked each second: 1,000 cost 0.5 ms, and 10,000 cost 21. They grew from 12 to 24 over 160 replacements among 160 peers, and send nothing, so we left the 39 walks alone.

## The rules in 0.7.0

### A queue is no death

A suspension costs votes and syncs, so in an overload it would feed its own cause. In a network of any size it takes up to 12 s more of silence while peers are congested or all the holders stall.

Among [teams](one-balancer.md#teams), a member's silence also counts only beyond its **excuse**. That is the longest of these, and at most 30 s:

| what the judging peer has seen | excuse |
| --- | --- |
| It is [congested](door-by-age.md#the-rules-in-070), or a fifth of the machines that it hears, and at least three, queue for 400 ms. | 3 s more for each second of that, fading by 1 s a second afterwards |
| Most of its neighbours, and at least three, say that they are congested or are over 1.5 s away. | 3 s |
| This member's replies have lately taken over half a second. | ten times as long as they took |

A peer that dies in a calm network was on time until then, and has no excuse. The first two rows mean an **overload**. Until that has faded, no inquest is held,
loads are not sampled, and no range moves unless its own reads are the trouble.

The excuse grows with the fourth power of the network's size, up to 96 peers. Among 48 it is a sixteenth as long.

### What lateness may cost

Each second a holder calls as many voters as make a majority, and passes over those that are late. Of two holders that are both on time, only one calls. A late neighbour is still called every 4 s.

Other calls that lateness causes are paid from the peer's **control account**, and wait while it is empty. Only time fills it: half a call a second, or a quarter in an overload, up to 64.

| calls | go while the account is over |
| --- | --- |
| further heartbeats to the late, seeking a silent witness, surveys for the health | 0 |
| asking further voters for a lease that is about to end | −16 |
| inquests, another try for an epoch, looking for lost holders, and in an overload any improvement or move | −32 |

The first try for an epoch is free, and so are trials. In an overload the three limits are 63 higher, so the savings stay for a real death.
A call costs less in a small network, by the same power, and at a peer with more than three fellow holders.

[Gossip](gossip-budget.md#the-rules-in-070) has its own budget. `mosaic_method_datagrams_sent_total` shows the traffic by kind, and [the journal](constant-control.md) has the figures.
