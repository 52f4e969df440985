# Records, and who finishes and cleans up after them

## The problem

A publish touches a record, some 300 postings and a catalogue, on many peers, and its coordinator can die between any two.
A removal must be final once acknowledged, yet the same image may be published again at any moment, by anyone, while its
postings are being deleted. And a publish may cost the whole network only about 2.9 ms of CPU.

## A fence instead of generations

The first design gave each record a generation, closed it at every holder in a round of its own, and had publishers read
it first. But all of a record's writes already pass through one first holder, which also hands out its versions. So that
peer can see "no live listing" and store a fence at its next version in one step. Postings carry their publish's version,
and tombstones the fence's. A later publish outranks them with no further rule; an earlier one that arrives late is
refused and takes a new version. A publish reads nothing. Generations were not built, so there is no measured comparison.

Two details were not obvious:

- A search that meets postings of a dead image may delete them, but not at the fence's version. A fence that reached one
  holder and was never saved can coexist with a listing that the next first holder finds live. The search uses the version
  of the *deleted summary*, which is only written after the fence is saved.
- Damage makes an entry look missing, and a missing listing looks like a removed image. Clean-up therefore asks whether it
  still leads the key *after* reading.

`experiments/break_record_rules.py` breaks one rule at a time and runs the 31 record tests of that moment:

| broken | tests that fail |
| --- | --- |
| a write may be saved in a later epoch than its version's | 1 |
| a removal that reads nothing writes nothing | 4 |
| a tombstone covers nothing | 14 |
| the guard ignores the fence | 2 |
| no fence is stored; it is stored but not awaited | 4; 1 |
| finishing another's publish takes a new version | 1 |
| a new first holder does not sweep | 3 |
| a search learns no clean-up version | 1 |
| bare descriptors overwrite keypoints; signatures are not checked; no done marks | 1 each |

The checks for "not awaited" and "takes a new version" were added when this list was drawn up: no test had covered them.

## Knowing that a publish finished

The first holder must finish abandoned publishes without repeating the others. Cost of one publish of 300 descriptors, its
aftermath included and idle traffic subtracted, on 7 simulated peers with one word (`experiments/done_marks_cost.cpp`):

| the coordinator | at 1 a second: datagrams, KB, syncs | at 20 a second |
| --- | --- | --- |
| says nothing, so every publish is done twice | 274, 334, 15.8 | 280, 341, 11.3 |
| writes a done mark at once | 177, 212, 15.9 | 188, 215, 10.7 |
| **gathers its marks for 2 s** | 176, 212, 15.3 | 177, 214, 10.0 |

Marks save over a third. Gathering them saves less than expected, 6% at 20 a second, because the DHT's own batching already
shares most syncs. It was kept since it is ten lines. Marks are kept for each listing, not each image: with one mark for the
image, a second publisher's finished publish would hide the first one's missing catalogue entry.

The first holder learns of work from its write guard, and sweeps a range only when it begins to lead it in an epoch. The
first sweep read two values of every record. Epochs turned out to be frequent (the balancer decided several a second on 16
peers), and at full size those would be cold reads on the thread that serves searches. It now looks at names and versions,
which are in memory. That change was argued, not timed. Its first draft took "the summary is no newer than the newest mark"
for settled, which leaks the body of a delayed publish whose removal was settled first; a test now covers that order.

## A record that stayed at one holder

After a promise check had removed every image, two of its 12 peers still stored 3 records between them, two minutes later.
Their disks were not kept. Clean-up deleted only what the first holder saw, and we found two ways for another holder to
have more. Which of them happened there is unknown.

- The first holder is replaced while its deletion has reached only some holders. Its successor has the deletion, and sees
  nothing to do. We reproduced this with one cut link and a crash.
- A publish that was never acknowledged lies at one holder, since a fill only adds. We tried 81 timings of a restart of all
  peers, and each spread the record to every holder or to none. So the tests put it there directly.

Both relied on the holders' [comparison](repair.md#when-holders-compare). It is planned in memory, is skipped when a first
holder retires, and otherwise comes every six hours. The simulator now looks for such records, but 510 seeds of the old
code showed none.

| option | why not, or why |
| --- | --- |
| compare after every refill | It was already rejected for its cost. |
| **delete after every removal, until its listings are settled** | Chosen. It is the rule that removals already follow: write, whatever was read. |

A removal that finds nothing now costs two more writes, and for an unknown id four more names at each holder.

That was half of the cure. The next check showed a `busy` publish that was live at three holders and missing at the first, for
over two minutes at rest, and this time we had the disks. Under 30% loss, the first holder had passed the record to two of
four others. Ten seconds later it retired for balance, which starts no comparison, and neither of its two successors had the
record. So no crash is needed, and we had looked in the wrong place. It is also the likeliest cause of the first case.

| option | why not, or why |
| --- | --- |
| compare after every retirement | Each move of a first holder would read the whole range at every holder, for a few records. |
| the retiring holder finishes its records first | Its copy is deleted when it goes, and a move would wait 20 s for every publish in flight. |
| **when the first holder changes, the others sweep too, and send it what stays unfinished** | Chosen. A sweep reads names in memory, and the message is an ordinary write, which released peers understand. |

Only the chosen options were built. Two tests retire a first holder after a half-passed publish or removal, and fail without it.
The simulator now requires that holders agree on every image after recovery. Without the cure 8 of 555 seeds failed, and with
its first version 1 of 556: we had sent nothing below the sender's fence, not even the tombstone or the fence itself.
Two more seeds then showed a full first holder that had refused a publish's body and stored its small listing, which nobody could
finish. A full store now leaves out the rest of that key's entries too. A record large enough for two messages can still end so. After that 1,613 seeds passed.
A stray listing whose image is cleaned up before it is sent keeps its text until the comparison.

## One id, with and without keypoints

An id depends on the descriptors alone, so the same image can come with keypoints or without. Entries of one name and
version must be equal, and a publish may be finished by another peer. So the body holds codes and keypoints together, at the
publish's version, and postings are always derived from the body of their version.

That alone would let a later bare publish erase the keypoints from every posting, and with them geometric verification.
Reading the record before each publish would cost everyone a round trip. Instead the guard refuses a bare body over one with
keypoints and hands the keypoints back, so only that rare case pays.

## Sixty-four bits of key

A posting has room for 8 bytes of the id. Among 400 million images, some pair shares them with a chance of 0.4%. Worse, a
mistyped id that differs only in its second half would have removed the real image. So every entry's name carries the other
8 bytes, and records under one key are independent. What remains: two such images' postings replace each other where word and
ordinal also agree, and a search that knows only the key reads the first live record. Each is still found by itself.

## Catalogues

One key for each publisher would put a museum's whole ingest on one range. There are 256, chosen by the listing's name, so
that removing or replacing by name is one read. Unnamed listings would all share one, and go by id instead. Listing reads
1, 2, 4 and up to 32 shards at a time: a page of 1,000 out of 2,000 listings took 18 ms on 8 real peers.

## Removing by name what was never entered

A listing is live as soon as its record is stored, but its catalogue entry came a step later. A publish that ended `busy`
between the two was invisible to a removal by name until a holder finished it, 20 s on. The user heard 404, or that the
rest was removed or replaced, and the image stayed. The first answer was to document this, which was wrong: a `busy` write
must never override a later acknowledged one.

The remover knows only the name, and the record's holder knows nothing of the removal. So either the catalogue hears of a
listing before it can be live, or every reader asks the catalogue.

| option | why not |
| --- | --- |
| the coordinator remembers its unfinished publishes | lost in a crash, and unknown to another peer with the same key |
| write the catalogue's entry beside the record | either may arrive alone |
| write the entry first | `list` would show images that were never saved, and resuming a bulk publish would skip them |
| a tombstone for the name, which readers of unfinished listings check | a further round trip in searches for fresh images |
| one mark at the lowest version, and a removal writes to every image that ever had the name | replacing `latest.jpg` would cost more each time |
| an intent beside the body, and the listing beside the postings | hides the step, but a publish refused with 413 would already have replaced the thumbnail and keypoints |
| **an intent, saved before the record** | one more small write in a row, for named publishes only |

An intent carries the publish's version and is open until the catalogue's entry is a removal of at least that version, so it
needs no write to close it and no clean-up. At first a live entry closed it too, which was [wrong](simulator.md). A removal's tombstone has a higher version than any publish that has ended, so it works
whether the listing has arrived or not. Finding nothing is final too: a publish that ended without its intent never sent
its listing. The test ends a publish at every 5 ms of its life, and requires that all three cases occur.

A publish whose client has gone away but which is still running is covered once its intent is saved. Before that it is
concurrent with the removal, as it is for a removal by id.

## Measured on real peers

Eight processes on a 32-core machine at a load average of about 55, 2,000 images, `--split-at 20000`. 1,800 removals from 32
threads took 7 s. Totals over all peers:

| seconds after the last removal | postings | records | MB on disk |
| --- | --- | --- | --- |
| before | 2,400,000 | 8,000 | 488 |
| 3 | 705,678 | 2,381 | 217 |
| 12 | 240,000 | 800 | 120 |
| 64 | 240,000 | 800 | 52 |

At 60 publishes a second on 8 peers a publish cost 14.9 ms of CPU in all, five times the budget. In that profile hashing,
signing and verifying were about 1%; the rest was spread over the kernel, the store, allocation and quantizing.
