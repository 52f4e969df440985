# A holder that was frozen with its clock returned a removed image

**Found by** the tester of the core, a model, with a preloaded clock that left a pause out, as a paused virtual machine does. Until then the guarantees had assumed this fault away.

**Cause.** A holder answered for as long as its own clock said that its lease ran. No rule on clocks can help, since a thawed holder sees no difference.

**Fix.** Before it looks up a word, or reads a record or a catalogue, a holder has a majority of the voters confirm that they have accepted no later epoch. It asks after the question has come. Any quorum that decided an epoch
shares a voter with that majority, and a restarted voter confirms nothing. `tests/models/confirming.pml` has no time in it, and fails without any of its five rules.

**Rejected.**

- Ending leases when the calendar or a sender's stamp jumps. A question can be answered before either is seen.
- Asking one other holder, which may have been frozen and dropped too.
- Heartbeats as the question. Each late one counts as a strike, so the verdict on a slow holder would have depended on the rate of reads.
- Letting a voter confirm after it has accepted an epoch that keeps the holder. The epoch after that may drop it without that voter's knowledge.

**Cost.** One more round trip for each such read, with three datagrams each way among seven voters. Such reads also wait while an epoch is being decided, and fail at once on the small side of a partition.
We ran 12 peers with 600 images on three cores of a busy machine, with the confirmation off and on. The searches are two spells of 8 s at 60 a second, and the reads are 600 of an absent image through Python.

| | without | with |
| --- | --- | --- |
| search, median | 2.3 and 2.4 ms | 3.6 and 3.0 ms |
| search, p99 | 7.5 and 10.6 ms | 10.3 and 9.8 ms |
| datagrams for a search | 25 and 24 | 37 and 37 |
| processor time for a search | 3.7 and 3.1 ms | 5.6 and 3.8 ms |
| read of one image, median | 1.3 ms | 1.6 ms |

Distance costs more. In the simulator, with six peers 20 ms apart (`mosaic-stress thin_uplink --peers 6`, seeds 1 to 3), the calm search p99 rose from 48 to 107 to 109 ms, and datagrams by a fifth.

**A regression on the way.** With one thin uplink among those six, the p99 was 1.57 times the calm one, over its limit of 1.5. A holder waited two round trips for a slow voter before it asked another.
It now waits one and a quarter, and six seeds give 0.84 to 1.0. Two earlier guesses did not mend it: asking peers last that call themselves slow, and asking again as soon as a new epoch is known. The second stayed, since a read otherwise
waits up to three times as long as the change takes. Asking one spare voter mended that seed, but cost 4% more datagrams, and another seed then missed its share of complete searches.

**Lookups.** At first only records and catalogues were confirmed, since a search makes many more lookups. On eight real peers, a thawed holder of the only word then missed four of eight new images
that were merely similar to the query, in complete answers. It found those whose records it held too, since their lookups shared a message with a confirmed read. So lookups are now confirmed as well.
The figures above are from before that. `mosaic-stress calm`, at seed 1 with machines 20 ms apart, gives what lookups add:

| | 12 peers | 120 peers |
| --- | --- | --- |
| search p99, ms | 108 to 117 | 86 to 93 |
| datagrams a second, publishes and heartbeats included | 2,230 to 2,434 | 5,010 to 7,987 |

The larger the network, the fewer lookups share a confirmation. Where each goes to another team, a lookup takes eight datagrams in place of two.

We rejected a cheaper way, by reasoning: to keep a time that all peers share, send it with each question, and confirm only when it is ahead of the holder's. The asker may have been frozen on the same machine,
and that time would be only as good as the drift and delays along which it spreads.

**Tests.** `ConfirmationRules`, whose test of lookups, records and catalogues fails without the fix, `FrozenClock.AThawedHolderGivesNoConfirmedAnswerFromItsOldEpoch`, six mutations, and `tests/system/test_frozen_machines.py` on real peers.
Its test of similar images failed without the fix in only two runs of four at first, since the thawed clock jumped by a second and often ended the lease. It now jumps by a twentieth of that.
