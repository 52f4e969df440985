# Checking the promises from outside

## The problem

The simulator and `mosaic load` were written with the system, and share its authors' idea of what can go wrong.
[tests/promises](../tests/promises/README.md) was written by a model that read only the promises, the manual and
`--help`, and never `src/`. It judges what clients of real processes send and get back.

## Choices

| question | choice | why, and what lost |
| --- | --- | --- |
| What may a read see? | Each listing is a regular register, and each publish has its own title | The documents promise nothing about reads that overlap a write, so a linearizability search would reject allowed histories. With unique titles one rule covers acknowledged, `busy` and cut-off writes |
| How to get `busy` writes | `deadline_ms` of 1 to 50, then the opposite write at once | Faults make them only while they last. This found the first violation 2.5 s into the first run, before any fault |
| How to catch a stale peer | Searches for the latest writes are put in its sockets just before it wakes | What it received early in the pause began before those writes, so a stale answer would be allowed |
| How to keep words merging | Images come in eras with their own clusters, and six in seven are removed after theirs | A long run then has 65 to 121 splits and 54 to 380 merges before its last removals |
| Whether to trust the audit | Yes, with two cross-checks | No request shows one posting. But a peer that reaches fewer than 3 must not acknowledge, and the stores' counts must add up |

## What it found

No run lost an acknowledged image, or called an answer complete that lacked one. All five findings are about writes that
were **not** acknowledged, or about clean-up.

| | what the record showed | how often | outcome |
| --- | --- | --- | --- |
| 1 | A publish is answered `busy`. `DELETE /v1/listings?name` then answers `200 {"removed": 0}`, and searches go on showing the listing | from the first run on, with no fault | That removal now answers 404, so it acknowledges nothing, and the manual says that it removes what the catalogue shows. It still misses such a publish until a holder finishes it |
| 2 | A client gives up on a publish to a paused peer, and a removal is acknowledged elsewhere. The peer wakes, reads the request and publishes | the first run | No server can prevent it. The guarantees had promised otherwise, and now count such a write as still running. The check counts it so until the peer answers it. That was wrong, and [has since been fixed](bugs/K1-late-write-overrides.md) |
| 3 | After a `busy` publish and an acknowledged removal, the catalogue lists the image for good | 3 of 12 long runs before the fix and a short one, with 1 to 9 listings each | fixed |
| 4 | With every image removed, up to 210 postings a peer remain after 120 s | 5 of 12 long runs before the fix, all on 12 or 32 peers, and one short run; 0 of 12 after | fixed for the path found. The simulator still counted 28 left of 38,380 after that fix |
| 5 | A publish answered `busy` during a 40 s partition is returned by `GET`, but has no posting 120 s after all is at rest | 2 of 5 long runs on 3 peers before the fix | fixed. The seed that showed it passes, once |

## What ran

A long run is one network of 3, 5, 12 or 32 peers through every fault, in 4 to 7 minutes, on a shared 32-core machine.

| where | commit | seed | requests | result |
| --- | --- | --- | --- | --- |
| four networks | before the fixes | 1, 2, 3 | 432,081 | findings 1 to 5 |
| four networks | 197f137 | 4 | 156,836 | finding 5 on 3 peers |
| four networks | 1a0bf0b | 5 | 131,168 | one failure on 5 peers, by the mistake of the final sweep below |
| four networks | dd3345d | 4 | 171,083 | every promise kept |
| 10 machines | 1c532fd | 1 | 57,729 | every promise kept |
| four networks | 8e1059c | 6 | | on 5 peers, one removed listing was still in the catalogue 18 s after all was at rest |
| 10 machines | 8e1059c | 1 | 56,260 | every promise kept |
| four networks | 8fbc6db | 6 | 138,665 | every promise kept |
| 10 machines | 8fbc6db | 1 | 38,355 | **incomplete.** No replacement could be had for the destroyed machine, so "every peer is ready" failed and the three checks at rest never ran. The other 13 were kept, and the 18 survivors were ready, with no repairs |
| 7 peers, the stricter check | 7206df2 | 2 | | every promise kept |
| 3 peers, the stricter check | 7206df2 | 3 | 22,114 and 22,085 | postings were left, by the last mistake below. With that mended, every promise kept |

The 10 virtual machines had one core and two peers each, and an eleventh recorded. In 470 s of load, with 138 splits,
445 merges and 9 stripes, they went through:

- a power loss that drops unsynced writes, at one machine, and twice at all ten;
- a pause of one machine for 10 s, and of all for 6 s;
- a split into two sides of five for 38 s, and a one-way split for 15 s;
- one machine returning on an old disk, one on an empty disk, and one destroyed and replaced two minutes later.

Of its 22,401 searches, 2,400 were partial, 112 `busy`, and 457 found no peer to connect to. No delay was added between
the sides. That build preceded the fix of finding 5, which did not occur there.

For the late catalogue entry we found one cause by reading: a new first holder gave a removed listing a publish's grace
of 20 s if the image had other listings. That is fixed. A seed does not repeat the timing, so the passing run does not
prove that it was the cause.

## The second check

After the last changes, a second author, who also read no source, compared the manual with the check and added:

| what | why | shown to fail by |
| --- | --- | --- |
| Removing and replacing by name, across two images, after `busy` publishes | Every name had one image, and `replace` was never sent | 0.1.0: 66 wrong listings in 15 s |
| A 404 by name rules out earlier publishes | Counting it as a removal would also have excused the loss of a publish that overlaps it, so it only narrows what a read may see | the same run |
| Audits while half the peers pause for 1.2 s | Every fault had excused the copies that it hid | 0.1.0: 22 audits counted silent holders as missing |
| A leaver has no seat a second after it exits; newcomers leave at once | Waiting would also pass a leaver that was replaced as dead | a made-up view |
| 104 peers, and faults aimed at one range's holders | Teams begin at 96, where two random peers seldom share a range | made-up views, for the share in teams |

It found three more faults, all in the system. None lost an image or gave a search a wrong answer.

| | what the record showed | outcome |
| --- | --- | --- |
| 6 | A removal by name that overlapped a slow publish of that name answered `removed: 2` for one listing | fixed in 6f9fed5. It did not recur in 624 quick overlaps before the fix, so no run here proves the fix. A simulated test fails without it |
| 7 | A removal was cut off, its repetition was acknowledged, and the catalogue showed the listing 12 s later | fixed in bd46560. A hurried removal and its repetition left the entry for up to 3 s in about half of 200 tries, and then in none |
| 8 | An audit straight after a publish waited 5 s and counted 2 copies, while the third holder was filling | fixed in 7cf1ecf: it is `busy`. Promise 1 had held: frozen just after each of 17 acknowledgements, the filler's files named the image at least as often as a serving holder's |

Finding 8 needs a fill of over 5 s. It came out only because builds were competing for the peers' cores.
Finding 7 has the symptom of the late entry at 8e1059c, so the cause given for that one may have been wrong.

Each run below has every fault, partitions too, at 60 stories a second. They shared 6 to 8 cores, with the sizes and seeds of `long --seed 8`.

| commit | 3 peers | 5 | 12 | 32 | 104 | requests |
| --- | --- | --- | --- | --- | --- | --- |
| 6f9fed5 | **finding 7** | kept | kept | kept | kept | 254,462 |
| bd46560 | **finding 8** | **finding 8** | **finding 8** | kept | kept | 345,049 |
| 58637d6, killed after about 330 s | no verdict | no verdict | **finding 8** | no verdict | no verdict | 225,370 |
| 7cf1ecf | kept | kept | kept | kept | kept | 320,909 |
| 2dd65aa, which changes nothing below 96 peers | | | | | kept | |

The same check ran on 10 separate machines with two peers each, at bd46560 and at 7cf1ecf, and kept every promise both times
(67,141 and 67,427 answered requests). Its 470 s of faults were power losses of one machine and of all, pauses, a split into
halves, a one-way partition, an old disk, an empty disk, and a machine destroyed and replaced.

The killed records lack the writes that were in flight. On 3, 5 and 32 peers, 16 verdicts on reads of their last 3 s are
violations, as unrecorded writes would make them. No earlier read is.

A rehearsal on 104 peers gave finding 6. It also failed "every image is read back": other jobs starved its two cores, one
sweep took 215 s, and 3 of its audits counted 3 copies. Asking fewer peers was tried and taken back, since the sweep was
slow and not wrong. In that run some ranges had their 4 copies on 3 of 13 machines for about 40 s after a mass restart.
That breaks no promise: losing the doubled machine is two crashes at once. We read the cause from the code, and did not
trace it. A repair takes the best of the peers that answer, since a fourth copy beside another is better than none, and
the first holder then looks for a better place with pauses that double up to a minute.

### Tests that their own authors changed

| change | judgement |
| --- | --- |
| 0819102, a newcomer inherits a key | Sound. The 47 images and 3,440 postings left at each peer are exactly those that searches at rest showed under the lost key |
| `PublishThatOnlyAReturningHolderStoredIsFinished` publishes without a name | As strict for records and postings, but the named case was lost. It is back as a scenario of its own, which also checks the catalogue |
| The simulator's workload has three names, and its censor 13 methods for 10 | Wider. Each earlier method is lost a quarter less often |
| The check of every posting excuses injected damage that it is the first to read | Narrow: once for a holder and word, which must stop answering, and the whole check is repeated |
| The tests of pruning | Rewritten for a real vocabulary, with more assertions. The budget's growth, 80 to 50, follows the manual |

## The third check

A third author, again a model that read no source, checked the changes since 0.2.0 and added:

| what | why | shown to fail by |
| --- | --- | --- |
| A loop device for each machine, which loses power, fills up and stalls | Syncs were checked only on borrowed machines, on 20 peers, and full or stalled disks never | peers run under `eatmydata`, which never became ready after the cuts; tests that each fault of a disk is real |
| Broken paths between up to three pairs of machines | During a cut, `busy` had always been allowed | 8d331b8, where on 3, 5 and 12 peers a wait of 120 s for every peer to serve ran out. [Detours](detours.md) pass |
| Searches by id and with `k=1` | Promises 2 and 3 cover them, and the load had none | made-up records |
| Judging a record from separate machines against the times of its faults | One strike over the whole load had excused every audit and dropped connection in it | a made-up record |

Every long run follows. "Disks" is `--disks` in memory; the others ran on the machine's one disk. Other jobs shared its 32 cores.

| commit | seed | | 3 peers | 5 | 12 | 32 | 104 | requests |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a144639 | 21 | | ? | ? | ? | ? | **A** | record lost |
| 14032ef | 21 | | kept | kept | kept | **B** | kept | 439,597 |
| a587478 | 22 | disks | kept | kept | kept | kept | kept | 486,497 |
| 8d331b8 | 23 | | kept | kept | kept | kept | kept | 422,562 |
| e9c8b9f | 24 | disks | kept | kept | kept | **C** | **C** | 742,123 |
| d5ec529 | 25 | | kept | kept | kept | kept | kept | 443,128 |
| 7464209 | 26 | disks | kept | **D** | **D** | **D**, **E** | kept | 1,042,025 |
| c9b27ac | 27 | | kept | kept | kept | kept | kept | 431,916 |
| c9b27ac | 28 | disks | kept | kept | kept | kept | **F** | 558,234 |

No run lost an image or gave a wrong answer. 7464209 and c9b27ac have the same source.

| | what failed | what we know |
| --- | --- | --- |
| A | `copies_are_restored`: audits counted 3 copies for about 80 s while the shared disk stalled | The passing rerun does not close it. Stalled writes reproduced the symptom, and [two of three causes](slow-or-dead.md#three-copies-while-the-disk-stalls) were fixed. Without the record, we cannot say that they were this run's |
| B | Two publishes, sent 0.4 s into `congestion`, had no answer in 40 s | Very likely the check's own throttle: see the last of its mistakes |
| C | A wait for all peers to serve ran out, once in each network, after two peers were killed and three paused | Other jobs held the load average at 210 to 247 through both waits. Peers refused as overloaded, in the network of 5 too. Around those waits, even the worst of them answered 30% of its searches in full |
| D | "Every image is read back" | At a load average of 150 to 250, the first pass alone took 287 to 431 s. So the 7 to 215 requests that were `busy` in it were never repeated |
| E | `copies_are_restored`: in that pass, 2 of 17,053 audits counted 3 copies | Both came at one moment and took 7.5 s, and other audits of those images counted 4 just before and after. That fits a holder that was starved for over 5 s, which the manual allows. We did not trace it |
| F | "Every peer lists exactly the live peers", at rest, 40 s after power cuts everywhere | **In the system, and since [fixed](#the-fourth-check).** The load average was 17 to 37. Peers counted 104 before the cuts, up to 108 after them, 105 when the wait ended, and 104 when next asked, 320 s after the last cut. Earlier in that run a plain kill of all did the same, and the next such wait took 98 s; one took 105 s with seed 25. It looks as if departed peers are listed again after a restart of all, until each is found dead anew. The record has the counts, but not the lists |

The check's limits were not changed for C to F. Running the other jobs under `nice` had not helped: with
`sched_autogroup_enabled`, each session gets an equal share, and the 156 peers had about two cores. The runs of c9b27ac had a larger share.

### On separate machines

c9b27ac ran on 10 virtual machines of one core, with an MTU of 1,500, in two regions 10 ms apart. An eleventh recorded.
In 510 s of load came a power loss at one machine and three at all, the last two 12 s apart; a pause of one for 10 s and of
all for 6 s; a split between the regions for 38 s; a one-way partition for 15 s; an old disk; an empty disk; and a machine
destroyed, whose replacement started 65 s later. Each record was also judged against the times of the faults.

| peers | seed | requests | result |
| --- | --- | --- | --- |
| 20 | 31 | 107,767 | every promise kept |
| 100 | 32 | 93,353 | **failed as in D**: the read-back's one pass took 210 s, so 2 `busy` audits of 20,637 were never repeated. Seven other audits of each of those images counted 4 copies, as did every other that found an image. The other 16 checks were kept |

The wait of 120 s includes the first pass, so a slow pass leaves no time to repeat a request. That is a flaw of the check.
Starting the wait after that pass would have lengthened a limit just after a run had failed it. The fourth check replaces the wait.

A rehearsal of that plan at a587478, with 100 peers in namespaces on one machine, kept every promise.

## The fourth check

A fourth author, also a model that read no source, replaced the read-back's wait and compared the manual with the check again.

### The wait

| option | judgement |
| --- | --- |
| Start the 120 s after the first pass | Lost. An image could stay unreadable for the pass and 120 s more |
| Give each image 120 s from its first try | Lost. One that is first asked at 100 s would get until 220 s |
| Repeat a refusal in the thread that met it | Lost. A few refused images would delay the first try of the others, and so give those more time |
| Keep the limit, and follow up failures in other threads during the first pass | Chosen. No repeat starts after 120 s, where a whole pass could before |

One thing passes now that failed before: a `busy` or `partial` answer past the limit is repeated at the same peer for 10 s.
A missing copy past the limit fails at once, and no image gets over 120 s from its first failure.

Another model reviewed it, and found the first version too lenient. It repeated each request alone, so made-up peers that refused
half of all audits for ever passed 200 times of 200. As before, an image that had a setback now needs a round of 40 or more
audits, at every peer, with no refusal. With that the reviewer agreed. The same wait serves the final removals and the waits for every peer.

### What was added

| what | why | shown to fail by |
| --- | --- | --- |
| Searches by id and with `k=1` come on top of the other reads | They had taken a third of the plain searches for the very image, which are 30% of reads again | |
| After each restart of all, no departed peer is listed. The record has the lists | The wait for exact lists passed F whenever the peer was found dead anew in time | 0.3.0, where 12 peers listed a leaver again after both restarts. So F was not confined to teams. Short runs on 3 and 104 peers did not show it |
| `restart_all`, by SIGTERM and with no invite; `lose_machine_for_good` | Peers always had a fresh invite, and a lost machine always came back | the same run, for the first. The second uses the old checks |
| After the last removals no peer stores an image, and the catalogues are empty | Only postings were counted | H, for the images; a made-up record |
| A search looks up 70% of its budget | Calling failed words `pruned` would drop results silently | a made-up record. Four old records pass |
| `--upgrade-from` | No run had mixed two versions | it uses the old checks |

### Before the last fixes

| commit | seed | | 3 peers | 5 | 12 | 32 | 104 | requests |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 68adec7 | 28 | disks | kept | **G** | **H** | kept | kept | 785,546 |
| a3bc297 | 41 | disks, upgrading from 0.3.0 through 16 faults | | kept | kept | | kept | 222,556 |
| aaabb8e | 42 | disks | kept | kept | kept | **I** | kept | 681,076 |
| 6e32576 | 28 | disks | kept | kept | kept | kept | **J** | 546,780 |
| 9202446 | 42 | disks | | | | kept | | 127,758 |
| 9202446 | 1, 2 | only congestion and paused gateways | | | | | kept twice | 255,967 |
| c53691d | 42 | disks | | | | kept | | 135,689 |
| c53691d | 43 | disks; only loss, leaving and flurries | | | kept | | | 50,797 |
| c53691d | 1 | a rehearsal of the separate machines' plan, on 100 peers | | | | | kept | 111,351 |

Seed 28 had the 30 faults of the third check, in their order then. No run lost an acknowledged image or gave a search a wrong answer.

| | what failed | what we know |
| --- | --- | --- |
| G | "Every image is read back", for 109 images | Other jobs held the load average at 120 to 187, and peers at rest refused 1.3% of requests, as overloaded or for silent holders. Every audit that found an image counted 4 copies. The follow-ups also queued for up to 10 s, which used up their allowance. Nothing was changed for it |
| H | With every image removed, two peers still stored 2 images and 1 after 120 s | In the system. Clean-up did nothing if the first holder had nothing. Fixed in 271cc63. The disks had not been kept, so we cannot say how those peers came by the images. I's cause would explain it |
| I | Two publishes of an image were `busy` under 30% loss. At rest, over two minutes later, some peers' audits still said 404 and others found it with no copies. Three peers kept an image after the last removals | In the system, traced from the disks. The first holder had passed a publish to two holders and then retired, and its successors never had it. [Fixed](records-and-clean-up.md#a-record-that-stayed-at-one-holder) in f359c92 and 9375254 |
| J | After congestion one peer showed a repair for 120 s, while every search and publish succeeded | In the system, traced from its disk. A holder with no vote was taken for a dead voter. [Fixed](slow-or-dead.md#a-repair-that-never-ended) in ff6fd7f. Its range had also kept 7 holders since a restart of all, which fad404a fixes |

Each of H, I and J came once, and a seed does not repeat the timing. Two runs aimed at J passed before its fix. So the
simulator's tests, which fail without the fixes, are better evidence for them than the passing runs.

### The final source

b5c541b is the final source. It differs from 5ddd0ac only in a longer pause between clean-up's tries, above 40 peers.
**It has no passing run of all sizes.**

| commit | seed | | 3 peers | 5 | 12 | 32 | 104 | requests |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5ddd0ac | 51 | disks | kept | kept | kept | kept | kept | 762,246 |
| 5ddd0ac | 52 | | kept | kept | kept | kept | kept | 588,765 |
| 5ddd0ac | 28 | disks | | | | | kept | 171,398 |
| b5c541b | 53 | disks | kept | **L** | **L**, stopped | **L**, stopped | **L**, stopped | 1,066,283 |

For 5ddd0ac the load average was about 75, and at most 177. Three read-backs of seed 51 took 147 to 163 s.

**L.** On 5 peers, 15 images failed the read-back on refusals alone. On 12, 32 and 104 peers, five waits for service ran out.
Sanitizer and CI runs shared the machine, at a load average of 167 and at most 254. The network of 5 refused as overloaded
at the same times, and the change does nothing on 5, 12 or 32 peers. So starvation is the likely cause, but no quiet run shows that.

Time ran out, and three networks were killed after 1,456 s: that of 12 in its read-back, and the others before their last faults.
Their records lack the writes that were in flight. 31 verdicts on requests of their last 3 s are violations, as unrecorded
writes would make them. No earlier answer is wrong.

The short check of `make test` also failed its read-back on b5c541b in that period, under the thread sanitizer: 17% of its searches at rest were refused.

### The final source on separate machines

Both builds ran on the same 10 virtual machines of one core, with 100 peers and the third check's plan of faults. New were 2% of
duplicated and 2% of reordered packets between the regions, and two calendars that were 8 days ahead and 2 behind for six minutes.
Each record was also judged against the times of the faults. There was no time for 20 peers.

| commit | seed | requests | result | publishes saved before 100 s | from 200 to 520 s | searches complete then |
| --- | --- | --- | --- | --- | --- | --- |
| 5ddd0ac | 32 | 93,021 | every promise kept | 99% | **3%** | 72% |
| b5c541b | 33 | 92,231 | every promise kept | 96% | **39%** | 79% |
| c9b27ac, above, on other machines and without the new faults | 32 | 93,353 | failed as in D | 99% | 74% | 91% |

The shares are of requests with no `deadline_ms` that were answered 200 or `busy`. Faults go on throughout the later period.
Both read-backs took about 224 s and met no refusal, so they would have passed the old wait too.

**K, open.** With 5ddd0ac, publishes collapsed at the split between the regions, and did not return while the load lasted. The
machines were at 90% of their CPU. `busy` breaks no promise, and the check of separate machines requires no publish between
faults, so it passed. It should require that. The collapse resembles [that of the largest network](full-size-collapse-remedies.md),
whose remedy b5c541b is, but we did not trace it. With one run each and so much changed, we cannot say whether the gap to
c9b27ac comes from the code, the machines or the new faults.

## After suspension and one look

`check long` at `42ae334` kept every promise on 3, 5, 12, 32 and 104 peers, in one run of 27 minutes on one machine. It had 113,456 acknowledged
publishes and 378,500 complete searches. The load average was 10 to 16 on 32 cores whenever we looked; its last ten minutes shared the machine with a build
at idle priority. It did not use `--disks`, and has not run on separate machines with this design.

An earlier source failed the check on 5 and on 100 peers: a search in a large vocabulary looked up as few as 16 of 100 descriptors, and called the rest
pruned. The [plan](one-look.md) was changed, and the check was not.

## After the door, trials and resignations

On 10 separate machines of 10 peers, `e2e4f8c` kept every promise through power losses, pauses, partitions, and old and empty disks: 117,262 requests in 450 s. That
record was not judged against the faults' times, and no machine was destroyed.

`check long --seed 57` at `40330c1`, with the machine to itself, **failed on four networks of five**. No answer was wrong and nothing was lost, but service or repair did not return in time.
The unit tests, 3,000 simulated seeds and the short check had all missed both causes.

| peers | what was not met | cause | fix |
| --- | --- | --- | --- |
| 3 | publishes go round a path that is broken one way | Detours had [begun to be paid for](door.md), from the same purse as resends. The deaf peer's resends held its balance at 32, just where that purse ends, so it took no detour for four minutes. Six short runs of six stalled in the same way, on that source and on `340ba5c` | Detours, and the inquiries that find them, may spend the third that hedges use. Four runs of four then passed, though two needed 11 and 17 s |
| 5, 12 | every range is repaired within 120 s of a pause of 1.2 s | Since strikes are [told at once](resigning.md), such a pause can suspend a holder. For one that had been slow earlier that is a relapse, and a second relapse meant 128 to 192 s of trials. We read this from the logs and the rule, and did not trace it | The longest wait is now 64 to 96 s |
| 104 | the same, after a partition with a go-between | Dozens of peers were still called slow after it, so probably the same | the same |

With both fixes (`d948a32`), the same seed kept every promise on 3, 5 and 32 peers. On 12 and 104 peers it met every expectation through all the faults, but we stopped it during its closing steps, so that is no verdict. The test suite shared the machine for its first ten minutes, and the load average reached 36 on 32 cores.

## Version 0.5.0

A model that wrote no product code compared the guarantees with the check. Each has a check, or a row in the README's table of what is left out. Dates, profiles, blocks in backups and syncs were added to that table.

It then ran the faults a few at a time, on three cores of a busy machine, in memory and at 25 stories a second. Only `stalled_disks` and the faults of `check machines` were left out. Every run kept every promise.

| commit | seeds | peers | faults |
| --- | --- | --- | --- |
| f5658c8b | 8000001 to 8000011 | 7 to 24 | all of `regions`, `stewards` and `upgrades`, both merges, and an upgrade from 96fc6b6 |
| f5658c8b | 8000101 to 8000116 | 3 to 12 | all ordinary ones, four of disks and three wide ones |
| 6a5ca1f7 | 8000201 to 8000207, 8000305, 8000306 | 7 to 108 | `freeze_region` on 108, the other seven wide ones, and both kinds of upgrade |

At d43f1070, seed 8000401 kept every promise through a lost region on 108 peers. **Seed 8000402 failed:** [a merge lost an acknowledged edit](bugs/merge-lets-a-replacement-lose-an-edit.md), which is open.

### The last check

Twelve networks of d290e9b1 (`0.5.0+3cb487900d1e`) ran side by side, each on two to four cores of its own, with the seeds 8001000 to 8001011. All kept every promise, in 311,344 answered requests. That does not close the lost edit, whose code was the same.

| networks | faults |
| --- | --- |
| 24 peers, and three of 108 that took two faults each | all of `regions` |
| 9 and 7 peers | all of `stewards`, and of `upgrades` |
| 12 peers that 96fc6b6 founded | the upgrade of all, `kill_two`, `old_folders`, `kill_all` and `client_only` |
| 16 peers, wide | `recover_beside_live_holders` and `online_restore` |
| 5, 7, 12 and 12 peers | the 32 ordinary faults, each once |

Their cores were 21 to 40% busy on average. In the later minutes the host took up to half of their time for a while.

### The mutations

All 420 that existed at 94291061 were due, and all but the one that is marked `redundant` were run. That took about 40 minutes on four shared cores, with a scratch runner and not `run.py`.
It compiled only the changed files, and linked them ahead of the archives, so that four mutations ran at once. It first tried the tests whose names share words with the rule, and counted a failure only if that test passed unchanged.
Most mutations fell to one of their first twelve tests. A failure may also come from redrawn random numbers, which we did not rule out for each.

| mutations | outcome |
| --- | --- |
| 416, and the four later ones of dates | noticed |
| `door-not-told-the-deadline` | Its test passed, and so did over 500 others. That search came just after a refusal, and so never waited. The test is [mended](changed-tests.md#from-ab1df38-on). |
| `deadline-begins-after-the-door` | The same test passed, and nearly 500 others. Among four peers the asker held everything, so no lookup waited. Mended too. |
| `tombstone-covers-nothing` | It no longer compiled, which `--check` does not see. Mended, and noticed. |

## Mistakes of the check

- The first texture, four descriptors in every third image, never made a word stripe. One descriptor 24 times in each
  large image does.
- The first long run was called recovered while two of its four networks were still waiting on their last step, which
  then failed. The verdict is the run's last line, and not a reading of a record that is still growing.
- At first every killed peer came back, so nothing required that a dead peer be replaced. `kill_for_good` does.
- Writes that stall for 10 s used up the load's room at a peer that was cut off, so it got almost no searches during
  a partition. A test that the partition is felt showed it. Each kind of request now has its own room, from seed 5 on.
- The final sweep audited at a random peer. For a half-saved publish, one peer's 404 ended the wait, and another's
  earlier audit was judged as final. Waiting at one peer, the first remedy, was too lenient. Now every peer that is
  asked must agree: see [the review](review.md#tests-that-were-changed-after-they-failed).
- Newcomers took the two publishers' keys in turn. On 3 peers with seed 3, both peers with the second key went, so
  nobody removed its listings, and "no peer stores a posting" failed with 47 images left. By the record, 34 to 69 images
  were still listed, all under that key. A newcomer now takes the key of the peer that it replaces. No check changed.
- `congestion` also throttled the peers' answers to clients. Linux ends a connection that finds its own queue full for
  some seconds, and does not tell the client. Behind that throttle a plain Python server lost 15 of 600 answers, and the
  kernel counted 15 such endings. Now only datagrams are throttled, and it lost none of 600. The failed run had not kept that counter.
