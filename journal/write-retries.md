# One layer retries writes

## The problem, and how we knew

A write that failed was retried at three levels. The writer sent each parcel again by itself, from 4 to 256 ms apart, and
gathered for less time than at first, so retries caused more syncs. Above it, the finisher sent an image's record and all its
postings again after 30 s, and a handover its whole chunk after 10 s, for ever. The
[model of the collapse](full-size-collapse-remedies.md) showed that this alone keeps a swamped machine swamped. Its remedy, a
pause that grew with the network, was cut short by every new epoch. Three smaller loops hid beside these: a handover that
waited for room polled every 2 ms, a write to a word with an undecided plan asked every 20 ms, and a holder that was not
first sent each unfinished record again after every repair.

An overdue parcel also sent two kinds of question, each with its own budget, and one only from 96 peers on. It searched
for routes as well. And an empty reply meant "saved".

## What we chose

[The last section](#the-rules-in-070) describes it. Callers write once, with no deadline if nobody waits, and one queue for each first
holder retries what is unsaved. One inquiry replaces the two questions and the search.

| choice | why |
| --- | --- |
| First tries do not wait behind one batch in flight | A holder gathers for 40 to 750 ms, so a second publish would wait for the first one's flush. With one in flight, the calm p99 among 12 simulated peers was 210 and 237 ms, against 166 with 8 or 64. It did keep more goodput at ten times capacity, 76% of the peak against 69% in one run. |
| Failed parcels have a queue of their own | Otherwise one range in trouble would pause the healthy ranges of its first holder. |
| Merged parcels stay separate parts of the message | A guard's refusal covers all of a write's entries under a key, and must not hit another write's. |
| A request for a version is a write that stores nothing | It had its own retry loop, method and messages. |
| The other holder keeps an inquiry until it has news | Polling would add half its period to a publish that has about a second to spare. |
| Debt counts records that are stuck, not unfinished ones | A 10 s outage of a small, busy network leaves hundreds unfinished, which are found 20 s later, when all is well. |

## What each part gains

These are runs of `mosaic-stress`, with one part at a time switched off by [a patch](experiments/write_retries.diff) to `8ca3e6c`.

**When slow holders cannot be got rid of.** This was measured before holders could be suspended. Of 120 peers, 5% lose
all large datagrams for 90 s (`mtu_600`), so that nearly every publish fails. Seeds 1 and 2:

| | datagrams over calm | publishes within 5 s | seconds until service is back | until traffic is calm |
| --- | --- | --- | --- | --- |
| the writer of 0.4.0 | 1.73, 1.84 | 5.6%, 5.2% | 0, 0 | 9, 10 |
| without the bound on debt | 1.47, 1.51 | 5.6%, 5.5% | 0, 0 | 1, 3 |
| without merging and the bound on flight | 1.34, 1.38 | 0.3%, 0.3% | 1.1, 1.1 | 1, 1 |
| without paying for retries | 1.35, 1.43 | 0.3%, 0.3% | 0.3, 2.2 | 1, 1 |
| **all parts** | 1.34, 1.38 | 0.7%, 0.7% | 1.0, 2.0 | 1, 2 |

So sending only what is unsaved, together with the single inquiry, removes about two fifths of the extra traffic, and the
bound on debt a quarter of the rest. The bound has a price: it also refuses the few publishes that would have got through.
Merging and paying gain nothing here, where a writer seldom has two parcels for one holder. Merging matters for a busy
writer: in a unit test 200 writes that fail for 8 s cost fewer than 200 messages in all, and more without it.

While a word's holders were all down, a record's first holder of 0.4.0 sent 102 KB of write traffic in 200 s, for one image
of 100 descriptors. Now it sends about 20 KB, and the record not at all. The silent holder gets as many datagrams as before,
368 against 360, among 129 peers. In a far larger network the old pause of 150 s would have sent it fewer for each stuck record.

**When they are suspended.** Of 480 peers, 2% are stopped for nine tenths of the time (`stutter_90`). One run each:

| | publishes within 5 s | p99 |
| --- | --- | --- |
| without inquiries, so by gossip alone | 99.68% | 4.4 s |
| without hurrying a write that a new epoch has redirected | 100% | 4.2 s |
| without inquiries about a holder that has sent a receipt | 100% | 3.2 s |
| **all parts** | 100% | 3.2 s |

The third row gains nothing there. It stays because a holder that stops just after its receipt otherwise costs a writer
without gossip its 5 s, which a scenario shows. Hurrying is the one case in which a second try gathers for less time. It
happens once for an epoch, and so cannot feed on itself.

**What calm costs.** We found no difference beyond the noise.

| | 0.4.0's writer | now |
| --- | --- | --- |
| `network_scale 600`, writing: slowest write, a peer's datagrams and bytes a second | 0.90 s, 14.2, 2,167 | 0.90 s, 14.2, 2,179 |
| the same with two machines lost: slowest write | 4.48 s | 4.44 s |
| `network_scale crowded 480`, 32 in flight: acknowledged, p50 | 5,933, 0.88 s | 5,911, 0.87 s |
| the same with 128 in flight, an overload | 5,221, 1.78 s | 4,820, 1.93 s |
| 6 real peers on 4 cores, three runs: bulk publishes a second | 612, 645, 576 | 677, 555, 546 |
| the same at 50 a second: p50 in ms | 126, 131, 140 | 127, 126, 126 |

These are of the first version of the queues, before versions became writes. The overload's row is 8% worse in its one run.

## Wrong guesses

- **Bounded debt first kept publishes out for 25 s after the fault had ended.** We blamed the background's pause, then up
  to 8 s. Cutting it to 2 s mended the partitions (4.0 s became 1.1), but left this at 21 to 24 s, and 1 s did little more. The
  fault had emptied the retry account, and a queue that has long failed may use only its upper half, which a quiet peer takes
  half a minute to reach. Now one such queue every 2 s may use the lower half, and the next at once if it succeeds.
- A writer whose replies were all late asked about every holder, which more than doubled its messages. Asking only while other
  replies arrive did not help, since the late replies themselves then counted. Only replies that come in time do.
- We expected to shrink the detours to almost nothing once slow holders were suspended. But a broken path between two sound
  peers makes neither slow, so the relay and the probe stay.
- We suspected the records that other holders send to the first of the [collapse after a partition](promise-check.md) among
  100 peers. They are now sent once to each first holder, but that changed no figure of a simulated partition of 120 peers.

## What is left

- A first holder cannot know which postings a coordinator saved, so finishing a publish sends all of them once. The coordinator
  could go on with its unsaved parcels after answering `busy`.
- A range that is lost for good leaves records stuck for good. Their first holders [used to refuse](bugs/K17-lost-range-stops-unrelated-publishes.md) even publishes that did not need it.
- A write of postings to a word whose plan is undecided backs off, but is not paid from the account.

## The rules in 0.7.0

### One layer retries

Publishes, removals, handovers and clean-up all hand their entries to the same writer, once, so retries cannot multiply. It sends again only
what is unsaved. A client's write ends with `busy` at its deadline. A **background** write, such as a handover's, ends only when it is saved or its peer no longer leads the range that it works for.

Parcels for one holder wait in one queue and travel together. After a failure the queue pauses, ever longer, so a thousand failed writes cause no more tries than one.
The [retry account](retries-and-overload.md#retries) pays for each try, and gets back the cost of those that succeed.

A lost reply makes a write arrive twice, and the second copy could be refused for an edit that built on the first. So a first holder remembers for two minutes up to 65,536 writes that were bound to its epoch. It passes a repeat on to the other holders without judging it.

### An overdue parcel

If a first holder is late, the writer sends an **inquiry** to the range's other holders, one each half second. Whoever is asked holds an [inquest](fences.md#who-is-late), and gives one of two answers as soon as it is true. About a first holder whose grade shows a queue, the writer [asks at once](starved-hosts.md):

- **Another peer leads now.** The writer sends the parcel there. So a write waits only for the new epoch, and not for gossip.
- **I can reach the first holder.** Then the writer's own path is broken, and its writes take a **detour** through the holder that said so, until that path answers.

A first holder does the same when it cannot hear one of the others. Nobody is dropped for a broken path, and a peer that
reaches none of a range's holders answers `busy`. A congested peer takes no detour.

### Overruled publishes

Holders that `mosaic recover` has [overruled](../docs/formats/hand-in.md) take records until they hear of it. The postings of such a publish would lose to the
rebuilt range's tombstones. So a word's first holder refuses them, and the publish is `busy` at once. Background writes pass, since handovers and repairs rightly carry old versions.

### Unfinished publishes

A publish that is answered `busy` may have saved its record and not all its postings. After 20 s the record's first
holder finishes it in the background. It cleans up after removals in the same way, from a second after each.

Clean-ups begin in batches of eight, with a gap that doubles while searches queue. The gap is at most 0.1 s for each peer of the network, and at most a minute, so no overload stops them.
Once a publisher has a few hundred waiting, the answers to its further removals are held back by up to 3 s. The removals themselves take effect at once, and other publishers do not wait.

While several of those records are **stuck**, that holder refuses new publishes with `busy`, and they store nothing. That bounds the work that an outage leaves behind. Removals still pass,
and publishes resume within about 10 s of the outage's end. After 45 s it also lets through any publish that can first save a small write in each range that it needs. So a range that is lost for good stops only the publishes that need it.

The journal has the measurements of [hubs](hubs.md) and [retries](write-retries.md).
