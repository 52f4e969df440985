# Remedies for the collapse at full size

[Sixty thousand peers](sixty-thousand-peers.md) collapsed under load, and stayed so without it. We then built a small model that does
the same, and tried remedies in it. **One is in the product. None has run on real peers under such load.**

## The model

Apply [the patch](experiments/full_size_collapse.diff) to `b5c541b`, and run `network_scale collapse 480`. Environment variables choose the remedies.

There are 480 simulated peers on 12 machines. A machine passes 90 datagrams a second each way for each of its peers, through one queue of
100 ms, and one machine passes half that. The load needs 61. It runs for 45 s and stops for 75 s, and then a quarter of it returns.
A search has 32 lookups and a publish 100 postings, and each comes more often than at full size, to give a peer about the same traffic.

A stand-in for the janitor finishes each publish that saved its record and not its postings. Like the real one, it begins after 20 s,
sends all the postings, gives up after 30 s and begins again 5 s later. The model has no word handovers, no cost of computing, and little gossip.

| a peer's second, a minute after the load | real | model | model without the janitor (`FINISH=0`) |
| --- | --- | --- | --- |
| datagrams | 100 | 73 to 79 | 7 |
| resends | 10 | 8 | 0 |
| timeouts | 6 | 7 to 8 | 0 |
| repairs in progress | 1.3 | 0.15 | 0 |
| live peers listed as gone | about 6% | none | none |

So it lacks the real run's storm of repairs. With dropped datagrams that cost the machine time too (`DROP_COST`), live peers were replaced for a while.

## Three loops

1. **Hedges start it.** A peer's saved budget is 2,000 hedges, or minutes of its reads. In the first 15 s it sent 51 a second for 14 lookups. Even with
   no slow machine, only 54% of searches were then complete and 22% of publishes acknowledged, until the savings were spent.
2. **One swamped machine fails every publish,** since each needs holders on all machines. The door stays open, because it goes by a peer's middling neighbour.
3. **Finishing those publishes keeps it swamped.** Every try fails there, and so none ever ends. Its stalled parcels also search for routes, which was 24 of the 79 datagrams.

## Results

One run each, with seed 1 unless noted.

| remedy | variable | datagrams in the last 15 s without load | publishes acknowledged at a quarter of the load |
| --- | --- | --- | --- |
| none; seeds 1 and 2 | | 79, 70 | none |
| a budget of 16 hedges, and 1 s between tries beyond it | `FEW_HEDGES` | 83 | none |
| a twentieth of the route searches | `FEW_SEARCHES` | 50 | none |
| an eighth of the resends | `FEW_RESENDS` | 70 | none |
| a longer back-off for parcels | `SLOW_RETRIES` | 77 | none |
| background writes wait for a batch | `PATIENT` | 77 | none |
| those five together | | 65 | none |
| the janitor keeps its saved parcels, and backs off with the rest | `KEEP` | 40 | none |
| few hedges and searches, and `KEEP` | | 23 | none |
| few hedges and searches, and a door that shuts for about 30 s after a slow publish | `SHUT_DOOR` | 51 | none |
| few hedges and searches, that door and `KEEP` | | 7 | 94% |
| the slow machine is switched off as the load ends | `KILL_SLOW` | 17 | 94% |
| **the janitor pauses for 60 s; seeds 1 to 3** | `LAZY_JANITOR` | 15, 15, 14 | 98%, 95%, 95% |

A healthy network scores 93 to 97% there, since the last publishes are still running when they are counted. The run with `KILL_SLOW` crashed as it
exited, after its last figure. We did not trace that; the stand-in's tasks outlive the peers that it kills.

## What we changed

The janitor's pause is now 125 ms for each peer, from 5 to 150 s. That is the model's 60 s at 480 peers, and it stops growing where a publish
reaches 300 teams. It was the smallest change that ended the third loop. Its limits:

- The model recovered 45 to 75 s after the load ended. Under the load it collapsed as before.
- 150 s at full size is scaled from the model, not measured. A clean-up that has failed once waits as long, and up to half as long again.
- A new epoch of the record's range brings the next try forward to 20 s. The stand-in does not do that, and a storm of repairs would.
- Word handovers retry on their own, and 660 were running in the real collapse.

## What to try next

- **Scale the hedge budget to a peer's own rate of reads.** With equal machines, `FEW_HEDGES` prevented the first loop: all searches were complete and 94%
  of publishes acknowledged from the start. Its cost to the tail is not measured. With the slow machine it left more publishes unfinished, 1,330 against 1,087.
- **Move ranges off a swamped machine,** or refuse publishes while there is one. No remedy kept more than 8% of them going to the end of the full load.
  The door above flatters, since a peer of the model sees five times as many publishes as one at full size.

The finisher's pause has since been replaced by [one retry layer and a bound on debt](write-retries.md).
