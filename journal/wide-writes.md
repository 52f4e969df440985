# What a write waits for

## The problem, and how we knew

Among hundreds of peers a publish's 300 postings go to nearly as many first holders, and nothing batches at the sender.
With 480 peers under their share of the full load, a peer's second cost 4.1 ms of CPU and 65 wake-ups. An idle one cost 1.0 ms
and 11, so a wake-up is about 60 µs whatever it is for. Its 5.4 datagrams of writes caused 8.8 of forwards and 4.6 syncs.

One interval governed all gathering, and it could not be right. A publish waited for it four times: at the first holder and
again at the others, for the record and again for the postings. At 500 ms publishes missed their target, and at 270 ms there
was little to gather.

## What we did

- **A team has one first holder.** It passes on one batch where four peers each passed on their own. The others then hear
  from one source at its pace, and need not gather again.
- **Only wide writes are patient.** They wait up to 750 ms, once. Records, retries and handovers are few, later steps wait for
  them, and they wait 100 ms at most. The writer can tell by counting its parcels, so no caller has to say.
- The gardener looked at its lists four times a second whenever any had changed, which under load is always.

| 480 peers, one run each | before | after |
| --- | --- | --- |
| a peer's second: CPU in ms, wake-ups, syncs | 4.1, 65, 4.6 | 3.1, 46, 2.8 |
| publish p50, p99 in s | 0.95, 1.16 | 0.91, 1.06 |

We changed the three together. With [teams](teams.md) that stay whole, syncs fall to about 2.

It is 750 ms and not more because a lost request is noticed only after the expected wait. At 1% loss one publish in eight
has a parcel lost twice.

The price is that a first holder does more than its three mates. Over spells of 15 to 20 s the busiest peer's CPU went from
1.7 to 2.4 times the mean to 2.1 to 2.5 times, of a mean that is a third lower.

A mistake: handovers were patient too at first, being wide. Some peers then still knew only a new network's first word
after a 12 s preload, since it copies only 24 chunks at a time.

## Not built

| idea | estimate |
| --- | --- |
| relays that gather postings by region of the ring | A peer's share is 10 postings a second. To batch them a relay must take a thousand times that, or wait for seconds. |
| one exchange that renews both peers' leases | It saves 3 of about 50 datagrams a second under load, and 3 of 8 when idle. Each holder would count its lease from a time that the voter works out, which needs a new model. |
| patient writes on a second socket that wakes nobody, read at the next flush | It would save about 16 of 55 wake-ups at full size, the largest gain left. It needs a second port, or a byte outside the encryption to steer by. |
