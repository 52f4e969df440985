# Knowing the slow holders before asking them

## The problem, and how we knew

On [24 machines](twenty-four-machines.md), the last lookup of half of the searches had first gone to the same three starved machines. Those still got two thirds of the others' lookups, and 13 to 28% of the read messages were hedges.
At full size a tenth of the machines was last in 62% of the searches, each of which sent 51 hedges, and which machines were starved changed within a minute. Among 120 peers, a slow quarter doubled or tripled the median.

Each asker learned alone. It avoided a late holder for 20 ms to 5 s, searches once in 12 s, and meets a given holder once in two hours. Its [share of stragglers for each machine](slowest-searches.md) takes minutes to learn, and nothing where each peer is its own machine.

The aims: hedges under 5% of the read messages, a p99 within 1.5 times the calm one with a quarter of the peers slow, no new datagram, and no herd that buries the quick holders.

## How the word spreads

[A model](experiments/grade_spread.cpp) has the real book of grades, but no transport. A machine knows of its own slowness at once there. Searches ask 110 peers, at the full load.
Each figure is the share of the slow holders that an asker knows when it chooses, from one run.

| design | 60,000 peers on 256 machines | 6,000 on 24 | 6,000 volunteers, slow for 30 minutes | the same, for 1 minute |
| --- | --- | --- | --- | --- |
| the asker's own replies, at their best: one tells the truth | 53% | 93% | 44% | 12% |
| every datagram also tells its sender's grade | 78% | 99.5% | 72% | 22% |
| **every datagram passes on eight grades of anyone** | **98.6%** | **99.4%** | **99.9%** | 77% |
| the same, at a twentieth of the load | 90% | | 97.5% | |

An eighth of the machines was slow, for a minute each, and a quarter of the volunteers. In the last column 15% of the quick ones were still taken for slow, and elsewhere under 1.5%. We did not model 60,000 volunteers. They make as many grades a second, ten times as seldom each.

A search is an ideal carrier: it pushes to a hundred strangers and pulls from them. So the word needs no datagram of its own, and travels fastest under load, when it matters most.

| not built | why, by arithmetic |
| --- | --- |
| a grade in each peer's gossiped fact | 7,500 peers that change twice in a minute are 250 facts a second, which is a link's whole allowance, or ten datagrams. News of slow peers has [flooded the gossip](constant-control.md) before. |
| a gossiped fact for each machine | It fits the budget, but a tree's links rest for 4 s each, and steady news took 18 s to reach the last peer. That is a third of a slow spell. |
| routes that name who should be read | 8.7 routes for each peer, on the same gossip. |
| askers tell of their stragglers | A quick machine has dozens a second too, so someone must count. |
| a hedge names the late holder to its team-mate | The evidence ends once the holder is avoided, and probing it costs the p99. |

## How a peer knows that it is slow

`slow_holders` runs whole peers in the simulator. All machines lose 5% of their time in stalls of 1 ms or more, and a **starved** one half, in stalls of 10 ms or more, which no socket shows. A quarter is slow, each for a minute.
Each row adds to the one above, with 320 to 480 volunteers and one run. Hedges are those of askers that are not slow, and in brackets of all.

| | hedges, % | a starved peer's lookups over a quick one's |
| --- | --- | --- |
| no grades | 17.9 (19.2) | 103% |
| waits for the thread, and what all neighbours' round trips have in common; with the onset | 14.5 (16.5) | 59% |
| the ages of requests too, and a lower bar | 5.8 (8.4) | 15% |
| a first hedge goes to one holder, not two | 3.0 (5.5) | 13% |
| a graded asker waits longer | 3.0 (3.5) | 13% |
| an oracle in place of the third row | 2.9 (5.8) | 4% |

- **We had guessed that heartbeats would do,** since team-mates time each other all day. But a team's beats fall together, which makes one sample a second of a machine that stalls half of the time. Requests make twenty. Round trips stay for uplinks, loss and constant delays.
- **One stall of a newly starved machine made 60% of the others grade themselves,** through the ages of what it had sent. A sample now counts for at most 12 ms plus six times the mean.
- The only quick peer of a team took its mates' lag for its own. Paths to peers that say they are slow no longer count.
- Going to two holders at once had guarded against slow ones that were unknown. Without it the p99 was 20 ms against 23, and 32 against 27 in the first 10 s of a fault.
- Without the machines' shares of stragglers the p99 was 25 ms against 24. They stay, for differences too small for a grade.
- **Among six peers grades only cost:** 2% more datagrams at the healthy ones and a slightly longer p99, in three seeds of two stress rows. So they begin at 96 peers.

## The result

480 peers, 50 s of each fault after its first 10, one run each, before → after. The waits are of askers that are not slow. That build reviewed its lag once a second.

| a quarter of the machines | on 24 machines: hedges of all, % | p50; p99, ms | as volunteers: hedges of all, % | p50; p99, ms |
| --- | --- | --- | --- | --- |
| calm | 2.8 → 1.8 | 13 → 14; 24 → 24 | 2.7 → 1.4 | 13 → 13; 22 → 20 |
| starved | 18.6 → **4.9** | 17 → 14; 33 → **30** | 18.9 → **4.2** | 18 → 14; 37 → **31** |
| stopped for 90 ms in 100 | 16.3 → **2.5** | 20 → 15; 90 → 90 | 18.7 → **3.9** | 32 → 17; 99 → 95 |
| 15 ms late each way | 22.0 → **4.1** | 22 → 16; 70 → 42 | 19.4 → **4.6** | 39 → 22; 72 → 45 |
| losing 10% | 14.6 → 10.9 | 16 → 16; 44 → 55 | 15.5 → 10.1 | 14 → 14; 963 → 50 |
| sending 128 kB a second for each peer | 15.3 → 8.2 | 23 → 22; over 1% failed → 183 | 16.7 → 10.5 | 25 → 24; over 1% failed in both |

In the first 10 s, with all victims new, hedges were 7 to 15%. A peer sends 2 to 3 fewer datagrams a second in the first three faults. In the last two, suspensions double its datagrams with or without grades, and the victims' own searches make most of the hedges.

**The p99 misses its aim,** except beside starved machines of many peers: it is 1.24 times the calm one there, and 1.55 among starved volunteers. With a quarter slow, one team in 256 is slow throughout, and a search that asks 70 to 110 teams meets one a quarter to a third of the time.
The oracle had a p99 of 93 ms beside stopped peers, where grades had 95. Only moving such a team's ranges could mend that, or an answer that does not wait for it.

## Herds

The only quick holder of a team gets all its reads, so the busiest peer serves 4 to 5 times the mean, where it served 2.5. `GradesTest.DoNotBuryTheOnlyQuickHolderOfABusyTeam` offers a team one and a half times what that holder manages.
It grades itself, and settles at 93% of its capacity with a queue of under 15 ms, since each asker scales a grade at random. Its first 3 s are a storm of hedges, with and without grades.

## More changes, from the stress rows

Each is over the calm, in seeds 1, 2 and 3, and adds to those above it. The tables above predate them.

| row and figure; its limit | before | change | after |
| --- | --- | --- | --- |
| one of six loses half: datagrams; 1.2 | **1.24**, 1.15, 0.88 | a call that a hedge has overtaken asks for nothing that it lost | 0.88, 1.12, 1.18 |
| the same, coming and going | **1.22**, 1.08, 1.07 | | 1.16, 1.14, 1.15 |
| one of twelve loses a fifth: p99; 1.5 | **1.52**, 0.99, 1.36 | | 1.13, 0.99, 1.02 |
| 6 of 120 run 0.5 s in 5: p99; 1.5 | **1.55**, 1.37, 1.44 | a peer reviews its lag every 0.2 s, not 0.9, and its own waits count in full | **1.59**, 1.10, 1.47 |
| | | a record's holder gets only as long as the volley before it took | 1.42, 1.36, 1.45 |

The seeds differ more than the first change moves the datagrams, so it shows no more than a narrower spread there. The second ended the hedges 5 s after the fault began, not 14, but those 5 s make the p99.
We take the rest to have been the patience of an asker that seldom searches, which stays near its first guess of two round trips.

On a later build the first row missed again, at 1.23 in seed 1. A message that has partly got through now waits three times as long for its hedge, which gave 0.96 and 1.02 in seeds 1 and 2.

## What it costs in a flood

Under ten times what starved machines bear, grades raised the peak that the row finds, from 122 and 98 requests a second to 135 in both seeds. The flood is a multiple of that, and its goodput after 3 s fell from 82 and 95% of the peak to 62 and 35%.
We did not separate the larger flood from any harm by grades that are stale while the queues drain.

## The rules in 0.7.0

### Slow holders

An asker in a large network meets a holder once in minutes, so from 96 peers on it learns who is slow from **grades**. They ride on datagrams that travel anyway, and reach 60,000 busy peers in about a second.

| step | rule |
| --- | --- |
| a peer measures its **lag** | The mean wait for its thread and upload limit, plus the delay on its line. That is the mean age of the requests from its region, or the least that a neighbour's round trip has grown, whichever is more. A loss counts as 100 ms. Peers that are slow themselves are left out. A queue that has held up the last four requests counts at once. |
| it grades itself | If its lag is over twice the usual plus 2 ms. Every datagram tells its sender's lag, and the usual is their lower quartile. A machine's [gateway](gossip-budget.md#links) speaks for the machine by the median of its peers or by that queue, and one of those only if it is slower still. |
| askers choose | They add a half to one and a half times the grade, at random, to the holder's distance. So a slow holder nearby may still beat a far one, and a quick holder that gets too much is relieved. |
| a graded peer searches | It waits twice its grade longer before it hedges. From a lag of 250 ms it refuses ever more of its own searches, and from 600 ms of its publishes. |

Hubs, tellers and jurors are chosen by grade too. A queue is known everywhere after 1 to 2 s, a slighter lag after about 5 s, and a recovery after 15 s or more. Above 200 machines a grade is a mean over a longer time and changes more seldom: at most once a minute among 6,000, and every ten minutes among 60,000.
Grades cannot help a range whose four holders are all slow. With a quarter of the peers slow that is one range in 256, which a third of the searches at full size meet.
