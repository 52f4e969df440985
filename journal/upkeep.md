# What a peer does when nobody asks

## The problem

On 40 two-core machines of 60 peers, an idle peer's second cost 1.3 to 1.5 ms and 7.9 to 9.2 datagrams, a quarter of a loaded one's.
How busy the machines are sets the search p99. The target was 0.8 ms there, or about 0.35 on loopback, and 4 datagrams.

We counted each method's requests and replies in the transport. Figures are datagrams in a peer's second, of one run each.

| | 240 real peers, idle: before, after | at their share of the load: before, after | 2,400 simulated, idle, after | with 3% churn an hour |
| --- | --- | --- | --- | --- |
| heartbeats | 6.03, 3.10 | 6.07, 3.10 | 3.1 | 3.1 |
| samples of load, and offers | 0.69, 0.69 | 1.92, 1.74 | 0.6 | 0.6 |
| gossip | 0.52, 0.51 | 0.99, 0.97 | 0.5 | 1.1 |
| probes of first holders | | 0.39, 0.39 | | |
| epochs, surveys and fills | | 0.58, 0.49 | | 0.1 |
| all upkeep | 7.3, 4.4 | 10.0, 6.7 | 4.2 | 4.9 |

Scrubbing sends nothing, and whole copies are compared once in six hours. So heartbeats were nearly all there was to gain. These counts
are with a sample of load every 3 s, and one every 10 s makes them 0.5 lower.

## One exchange for each pair

Four holders are a majority of seven, so witnesses were already asked only when a holder is late, and a team made twelve exchanges a second.
Now it makes six. The holder with the lower incarnation calls. The listener's reply carries its clock, and so asks for a promise, which
comes with the next heartbeat. When should that promise begin?

| design | datagrams | a listener's lease has left, at the least | why not |
| --- | --- | --- | --- |
| both call, as before | 6 | 1.85 s | |
| a third datagram carries the promise at once | 4.5 | 1.85 s | It needs messages without a reply, for half the gain |
| the promise begins when it is sent, and says how long the asking waited | 3 | 1.8 s | A dead listener gets one more promise, so writes stall for 4 s and not 3 |
| **the promise begins when the asking was heard** | 3 | 0.85 s | |
| all talk only to the first holder, which relays | 1.5 | none | An asking needs two beats to come back |
| one message goes round the team | 1 to 1.5 | 0.85 s | Promises, silence and strikes would all be hearsay, to save 4% of a loaded peer's datagrams |

Only the first and the bold row were built. The bold one needs no new rule of safety: a lease counts from the asking, and the promise from
no earlier. `leases.pml` now has every promise begin at the asking, however late it is given. It holds in 918,106 states, and breaks if a promise
begins a tick sooner, as it would if a newer reply's clock were sent back with an older reply's promise. A first version, which kept what each
voter had heard, also held, but in 18 million states and two minutes.

A listener whose lease is 2.2 s old asks all the voters itself, which leaves it 0.65 s. So it listens only if round trips are under about 0.3 s,
and only with six voters or more: with fewer, its lease would not miss a silent caller. Once any holder has a strike against another, all
the others call that one, so the [verdict on a slow holder](suspension.md) has the same evidence as before.

## What went wrong

- **A listener went blind to congestion.** Heartbeats' replies were the only round trips that an idle peer measured. The caller now passes on its own.
- **At first any strike made everyone who heard of it call everyone**, for as long as a stall is remembered. With one machine capped, datagrams
  were 1.21 times calm. Only the pairs concerned do so now.
- **The limit of 1.2 times calm got tighter**, since calm is 9% lower. Among 120 simulated peers, five runs with a capped machine had 1.10 to 1.26,
  against 1.10 to 1.14 in four before. The high ones were those in which ranges moved for balance, and gossip was the largest part of the excess
  that was ours. With ten peers to a machine, four messages a second between gateways are a large share. Routes now wait for a second within a machine,
  and between gateways for 15 s divided by the peers that they serve. With a first form of that rule, four seeds had 1.06 to 1.13.
- **The CPU hardly followed the datagrams.** We had expected wake-ups to halve as well. But a team's heartbeats already fell together, so the ones that
  we removed had shared a wake-up or found the caches warm. The profile is flat: the kernel has 46%, the event loop 12, the transport 10, leases with their
  messages 9, and the DHT's other chores 8.

## Result

Two networks of 240 peers idled side by side on four cores of a crowded machine, for three spells of 8 s. The profile that guides the build was the old one.

| | before, `d11343b` | after, `7c3f5ca` |
| --- | --- | --- |
| CPU, ms | 0.73, 0.72, 0.73 | 0.59, 0.60, 0.60 |
| wake-ups | 4.0, 4.0, 4.0 | 3.3, 3.5, 3.4 |

**The target for CPU is missed**: it fell by 18%, where 36% was wanted. Most of what is left is the one cold turn a second that a lease of 3 s needs. We did
not try running the other chores less often, which by the profile could give a tenth.

A write to 600 keys, just as a fifth of 480 simulated peers die, took 3.4 to 5.2 s in eight seeds, with a median of 3.9, and 3.4 to 4.4 with a median of 3.5 when all
called. In the slowest, the new epochs were decided by 3.7 s, and the writer was late to learn of one. Twelve seeds after the changes to gossip had 3.4 to 4.5, and a median of 3.8.

## Smaller things

None was measured alone, except as stated.

- A peer no longer sends a heartbeat to itself, nor asks a silent voter again between beats.
- The watch for a changed address woke a peer every 2 s, except on loopback, where no benchmark of ours could see it. It also took a spare's ordinary quiet for
  a lost line. It now rides on other wake-ups, and needs something sent and nothing received.
- Gossip within a machine is [patient](cheap-messages.md). Among 6,000 simulated peers that takes the median fact from 2.24 s to 2.30, and the last from 4.6 to 5.3.
- Digests have one level, of 4 KB, in place of two, and each topic has its own budget in place of turns and a reserve. `gossip_floods 240 60 17 3000` shows no
  loss: a flood of 2,000 routes a second is caught up with in 181 s against 180, and a partition's heal peaks at 345 KB a second against 326.

## At 60,000 peers

Heartbeats, samples and probes do not grow with the network. Gossip does, and so did the count of copies for the health log, which never rests while the directory
changes. It now runs a quarter as often, for about 0.04 ms a second in place of [0.15](health.md).

In `network_scale churn 2400` a peer heard 28 facts for each peer that was replaced, so 3% an hour of 60,000 are 14 facts a second. The 240 real peers moved about
a range in 4 s during their first 20 s under load. If 60,000 kept that up, which a settled network should not, it would add 60.

| routes a second, with full-size tables | datagrams | KB | of which to other machines | CPU in the simulator, ms |
| --- | --- | --- | --- | --- |
| 16 | 2.8 | 1.1 | 0.06 | 0.11 |
| 74, interpolated | 5 | 4 | 0.15 | 0.3 |
| 200 | 10.7 | 10.5 | 0.33 | 0.74 |

The budget allows 250, so there is room of three times over the worse estimate. We left the gap between mates at a second: doubling it would save half a datagram,
and nearly double the stale routes, each of which can cost a search a redirect.
