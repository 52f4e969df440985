# A rebuilt range asks for what it lost

## The problem

After `mosaic recover`, every first holder sent all its names, catalogue entries and postings again. That had five faults.

| fault | how we knew |
| --- | --- |
| A rebuilt range served as if it were whole | 16 real peers: complete searches missed all 46 surviving images in three runs of three, some for 3.5 s, while the health was `healthy` |
| One lost range cost all the network's postings | arithmetic for 60,000 peers: 120 billion postings, 26,700 images for each first holder, about 15 hours. Any further recovery began it again |
| Each peer's first write by name asked all ranges, and each `GET …/mine` walked all routes | by reading; the walk took 5 ms at full size. Every sync then audited every file, for good |
| An old copy brought back removed images, though their catalogues knew better | [a tester's script](bugs/revived-images-cannot-be-removed-by-name.md) |
| Stores swelled | [another](bugs/repair-fills-disks.md) |

## The design

The rebuilt range drives its own repair, by [asking every range](../docs/formats/repair.md) for its share. It alone keeps the marks, so its holders can tell from their own
store whether they are whole, and say so in the answers that they give anyway. Nobody else asks anything.

| option | why not |
| --- | --- |
| Keep sending everything, and answer `partial` until all are done | One lost team makes 1.2% of searches partial and 56 make half, for those 15 hours |
| Every range keeps a mark for every rebuild | Ranges × rebuilds entries, for good. Progress in memory costs a restarted peer one more pass over its records |
| Gather the marks up a tree, and gossip one | More machinery, and one range without room would hold up all. A lost word has about 30 postings from each range, so asking each range is in proportion to the loss already |
| The rebuilt range pages through the others' records | Each rebuilt range would cost every peer a pass. Jobs that have got equally far now share one |
| Send the postings whose way passes through the range, by the sender's vocabulary | It misses a word outside the range that was being handed over into it, or whose retirement the sender has not heard of. It also sends everything if the range has the first word. So the range first collects the words that lead into it |

What still grows with the network is one pass by each first holder over its own records. Only an index from words to images could spare that, and that is what was lost.

## Measured

`bench/recovery.py`: 24 real peers on three cores of a busy machine, with 6,000 images. The four holders of the largest word are killed, which loses a sixth of the records and of the words.

| | before, two runs | now, three runs |
| --- | --- | --- |
| postings sent again, of 1.5 million | all, by design | 286,000 and 349,000; not counted in the first run |
| until the last lost posting is back | 52.5 and 52.6 s | 2.5 to 3.3 s |
| until the lost records' postings are gone | 68 and 70 s | 15 to 16 s |
| sent by all peers | 697 and 708 MB | 158 to 189 MB |
| written to disk | 988 and 1,069 MB | 1,061 to 1,095 MB |

The bytes include heartbeats, and the tombstones over the 1,000 lost images' postings. The disks gain nothing. Probably those tombstones have every list merged again, but that was not traced.
Nothing was run at a larger size.

In the trial that first showed the wrong answers, no complete search misses an image now. All 47 were `partial` or `busy` at once, 19 after 1.1 s, and none after 2.3 s.

## What went wrong on the way

- **Mending words first counted as `failed`.** An answer whose lookups have all failed must be `busy`, and the simulator said so in 21 of 42 seeds. A lone survivor could then not have searched
  at all. A mending list now counts as cut short, which adds to `unverified` and needed no code in the search.
- **One job covered a range's words and its own records.** A range that took no postings then held up every other, through their records' postings. They are two steps now.
- **The repair was not the main reason why [stores swelled](bugs/repair-fills-disks.md).**
- **The catalogue's step waited for unfinished publishes.** On a full disk those never finish, and the commands that remove wait for a whole catalogue. Found by reading.
- **Records were withheld only once three holders served.** Removed images then showed while the holders filled, in two seeds of three.
- **Its replacement lost an image.** It saved an unfinished listing again by an ordinary write. From an overruled holder that reached the rebuilt range without its body, and the hand-in then
  took the record for present. One of 120 simulated seeds showed it. Such writes now stay within their epoch.
- **A rebuilt range never stored its words' retirements again.** That was older than this design: they lived on in the peers' unsynced vocabulary files. In one seed a later storm
  took a retirement from all of them, and its successors' postings were out of reach for good. First holders now store what they know, rivals included.
- **The test of the words that lead into a range passed without them.** Among seven peers every range loses its quorum, so the step for a range's own records covered everything. It has 24 peers now.

## Removals and edits

A catalogue's entry keeps the signed statement. One merge by rank would put back both removals and edits, but it waits for the clean-up of postings and may need room,
while readers wait. So a removal is first stored as the very entry that was lost, and the merge follows as a step for which nobody waits.

## Two plans for one word

Two working sides can retire one word differently. The first idea was that the lower fingerprint wins, and the other plan's postings are sent again. But the winner's successors lie in
ranges that were never rebuilt, so nothing would tell searches meanwhile. Postings that are filed under the loser's words would also need new filings.

So both plans stand, and lookups follow both. That doubles the lookups under the word for good, which we accept for so rare a case.

## What remains

- When two sides meet, each may know a word as retired for some seconds before the other's list has been handed over. Complete searches can miss that list's images meanwhile, as they missed the other side's before.
- If no survivor knows of a retirement, the postings that were moved to its successors stay out of reach. An image's anchors are never moved, so it is still found by those.
- An image whose removal was lost from both its record and its catalogue is live again a moment before it has its postings.
