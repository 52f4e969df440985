# The simulator, and what it missed

## Why whole peers

The rules for epochs, leases, fills, removal and handover were each argued or modelled alone. Nothing had checked them
together, or as code. So the simulator runs `search::Node`, the class that `mosaic peer` runs, with the real cipher and
the real store's files. That costs speed: a run of three storms takes about 2 s of CPU for 160 simulated seconds, with a
flat profile (the cipher was 15% before it changed). We kept it, because two of the bugs below lie between layers.

## Storms, not a steady rain of faults

The promises hold under any crashes, but recovery only within limits: a power cut among six peers of which one is dead
waits for an operator, by design. A steady mix of faults soon passes those limits, and then "it did not recover" says
nothing. So faults come in storms that each start from a settled network and keep a budget, and each storm leaves out half
of the kinds of fault so that the others pile up.

## What it found

| how often | what | cause |
| --- | --- | --- |
| 4 of the first 60 seeds | a small network stayed stuck after ordinary restarts | A dead voter kept its seat for 10 minutes. With 4 peers, one death and then one restart stopped everything. It is 30 s now. |
| 1 of 60, then 1 of 1,000 | the same, for good | A wiped peer got a second seat beside the one at its address, so nobody answered for the first. It took two fixes. |
| 2 of 1,700 | `partial` in a healthy, idle network | The search ran out of rounds among removed images, and called the rest failed. |
| 1 of about 800 | a range never left its epoch | One proposal dropped two live holders. The voter withheld each lease only until that one's promise ended, so they renewed in turn. |
| 2 of about 5,700 | a range waits for an operator | Two live holders were dropped as unheard, and then the other two died. Three disks of that set never come. One that has not restarted now suffices. |

Postings of removed images were at first only counted: 28 of 38,380 remained in seeds 1 to 60, and 1,879 of 8.7 million
at `8fbc6db`. Once three causes were fixed, we required none, at every holder and after each recovery. That check found a
fourth within 13,000 seeds, and behind it something worse than a leak (below).

The first 7,000 seeds gave no wrong answer, which says less than it seems to, as the next sections show. Campaigns of 8 and
15 minutes, on 22 to 30 cores, then found five more stuck recoveries in leaving ([replication](replication.md)) and two in
handovers ([handover](handover.md)). One of 19,560 seeds at `8fbc6db` left two failures in leaving (319298 and 319397),
which recruits' consent has since closed, and one fault of the checker.

## A fault of the checker

About once in 10,000 seeds (213144, 218615, 309243) the check of every posting reported a loss that was none. After a storm
the simulator scans each damaged store, so that damage does not pile up. But a scan reads only rows, and a search for one
posting reads more of the file, such as its filter. So the checker's own read met the injected byte, the holder discarded the
segment and stopped answering, as it should, and the checker counted the postings as missing.

| option | verdict |
| --- | --- |
| Skip holders whose disk was damaged | No: those are the holders most likely to lose something. |
| Read everything first, settle, and then check | No: the repair that follows refills the range, and would hide a real loss of another word in it. |
| Excuse only the word whose read reported the damage, then settle and check everything again | Kept. |

The excuse also needs a disk that the storm damaged and a holder that has stopped answering, and is given once.
`posting_check_test.cpp` shows six ways in which the check still fails, two of them beside real damage. What it cannot see is a
silent loss in the very word, at the very holder, that the damage also hit.

## Making 100,000 seeds affordable

A seed cost 0.8 s on one core of a Zen 4 EPYC, for 160 simulated seconds and 120,000 datagrams. We wanted a third of that with
no change to what a seed does, and **got about half**. We had guessed at the checker, the pictures and the simulated disk.

| part of the profile | share | what we did |
| --- | --- | --- |
| `malloc` and `free` | 18% | free lists by size, in huge pages |
| Ed25519, AES and its key derivation | 15% | checksums in their place, at link time |
| the checks | 7% | nothing: too little to risk their strictness for |
| simulated disk, pictures | under 2% | nothing |
| the peers' own code, with no function above 2% | the rest | link-time and profile-guided optimisation |

Seeds 101 to 160 at `028d741`, twice each on 4 cores of a busy machine, took 58 and 61 s of CPU in `mosaic-simulate`, and
32 and 33 s in `mosaic-campaign`: 1.8 times as fast, and 110 seeds a minute for each core.
Moving the program's code into huge pages, with `-O3` at link time, gave
1 to 3%, within the noise, and was dropped. What is left is the protocol itself, as flat as before. More would have to come
from shorter storms or fewer heartbeats, which is to say from testing less.

The stand-ins replace library functions, so the product has no seam for them and cannot be shipped with them. `make test`
and the mutations use the real ones. The proof that nothing else changed is the verbose log, which times every request and
decision to the microsecond and ends with the count of datagrams: the build compares it between the two programs. Fused
multiply-add is turned off so that both round alike.

## A campaign beside the day's changes

While the store, transport, writes and placement were being changed, fresh seeds ran on each new build.

| build | seeds | failed |
| --- | --- | --- |
| `2569852` (0.1.0) | 7,009 | 400797 |
| `930f04f` and `0f37e83` | 23,515 | 706582 |
| two builds leading to `2a152be`, the check of removed postings | 12,293 | 716651, 722905 |
| six from `ee0b85f` to `fc2c7be` | 30,415 | none |
| `629e048` | 7,376 | 751953 |
| `e88a01c` | 4,623 | 756531 |

That is 85,231 seeds, 324 of them with 100 peers. A seed replays only on its own build.

| seed | what | cause |
| --- | --- | --- |
| 400797 | two deaths among five peers stranded three ranges | They had four voters. Each range invited a newcomer once, lost that message, and went back to its 60 s pause. The pause is now 4 s while a known peer could vote. The simulator had called such a network settled, and no longer does. |
| 706582, 716651 | a range stayed with one dead holder and six idle witnesses | Only holders suspected holders. A review found the same at the same time. These seeds came up only once offers could be lost selectively. |
| 722905 | all postings of a removed image stayed | A full disk takes small entries, so that removals work. It took the summary of a second publish and refused its body, and clean-up wanted both at one version. The scenario for it then showed that, had that publish added keypoints, the acknowledged image could never be read again. No simulated picture had keypoints; a fifth do now. |
| 751953 | a removed listing stayed in its catalogue | The same torn record. With a live listing and no body to finish it from, the janitor gave up on the dead listings too. We should have read every use of the body the first time. The torn listing itself is still never finished. |
| 756531 | **a wrong answer**: a listing was returned after its removal by name | The removal read the intents at a holder that had a catalogue entry not yet acknowledged, which closed the intent, and then the catalogue at one that lacked it. Two reads may go back in time unless what the first saw was acknowledged. Only a removal closes an intent now. |

The last was in code an hour old, and took about 70,000 seeds of a workload that removes by name. The other causes were in
0.1.0. None came up more than once in 7,000 seeds, so the 60 or 100 that run before a change lands would not have found them.

## 100,000 seeds

Seeds 1000000 to 1099999 ran on `6f9fed5`: 16 million simulated seconds, 22 million acknowledged writes and no wrong answer.
Seven failed, all in one way: a publish with a short limit was answered late. We traced the first, 1025409, to a wait for a
spare core that ignored the deadline, and all seven are seeds that use spare cores. That wait now ends at the deadline, and
the seven pass, though later changes may have shifted their timing. With that fix, 20,000 further seeds all passed.

Of 120 seeds with 100 peers, 1200100 and 1200103 then got incomplete answers from a settled network: a peer had kept its
[congestion](overload-collapse.md) after losing its ranges. All 120 pass at `2dd65aa`.

## After gossip, flow control and detours changed

| build | seeds | failed | with 100 peers | failed |
| --- | --- | --- | --- | --- |
| `14032ef` | 40,207 | none | 200 | none |
| `8d331b8` | 46,979 | none | 300 | 2200363 |
| `be61b7e`, with detours | 13,897 | none | 282 | none |
| `7464209` | 18,395 | none | 183 | none |
| `5ddd0ac` | 9,872 | none | 332 | none |
| `b5c541b` | 1,223 | none | 155 | none |

In 2200363 a peer still had records to tidy five minutes after the storm. We guessed at the torn listing of 751953, since two disks had
been full. The records were in fact finished. The janitor's quick test compares versions alone, and never passes some records, such as one
that was removed twice. So each sweep queued them again, and a peer sweeps after each range that it receives. In this seed the ranges were
still spreading from a few teams to the others. With more such records than the queue's 16,384, a peer would have swept for ever, by our reading of the code.
A sweep now reads the record before it queues it. The seed passes on its own build with that change. It takes another
course on later builds, so `janitor_test.cpp` has the case instead.

All 80 mutations were noticed at `7464209`. `old-fill-counts` hangs a scenario, which the script used to print like any failure.
The script stops there. Run separately at `14032ef`, `Crashes.DamageIsRepairedAndNeverServed` failed on it too.
Neither was a test of that rule, so it now has one in `copy_rules_test.cpp`.

## After hubs, trials, the door and resignations

Half of the seeds use hubs, and every 40th has 100 peers. These campaigns shared six cores with the mutations, so they are small.
None found a loss or a wrong answer.

| build | seeds | failed |
| --- | --- | --- |
| `ba5e1bd` | from 1001, stopped some way past 1313 | 1115, 1313 |
| `1f76c86` | 1401 to 1903 | none |
| the same, with four storms in five of one slow peer | 20001 to 20183 | none |
| `85f255f` | 10001 to 10335 | none |
| `77d8116` | 30001 to 30614 | 30273 |
| the same, with 100 peers | 40001 to 40020 | none |
| `6bda086` | 50001 to 51012 | 50366 |

| seed | what | cause | cure |
| --- | --- | --- | --- |
| 30273 | **a peer aborted** | A trial has a part for each missed batch. The holder already knew a newer epoch, and added it to the reply once for each part, which passed the limit of a message. | A reply names each range's epoch once. |
| 1115 | a healthy, idle peer refused a search | A round trip leaves out the callee's part, by the callee's clock. Replies held for seconds by fast clocks made paths measure -90 ms, so each later round trip looked like a queue of 130 ms. A peer that dropped large datagrams then emptied the retry account, and that lets such a queue close the door. | The meter ignores replies that were held for 100 ms or more. A floor of zero would have mended only paths shorter than the error. |
| 1313 | a publish waited 2.5 s at the door and was refused | Replacements that raced for one name took over 5 s, mostly in pauses. The door took that for a slow holder's queue and cut its limit to four, and the rivals held those places. | A rival gives its place back while it pauses, and each try passes the door by itself. |

Each has a test. Seeds 1088, 1203 and 1277 had failed at `0bcf613`, and pass on later builds only because they take another course,
so we replayed them there. All three end in the refusal of 1313. In 1088 and 1203 the log shows racing replacements of over 5 s at the refusing peer.

**The cause of 1277 remains.** In the storm before, datagrams came up to 5 s late, so every pair of one team's holders had seen a stall.
Nobody is suspended for being slow while such a common stall is remembered. It fades by a 32nd each second, and was still
over its threshold 40 s after the storm. By then one holder had dropped every large datagram for 14 s, and its first holder had 17 strikes against
its batches and none against the others. The rule keeps a new network on saturated machines from suspending everyone in turn. We
would next let strikes on batches count despite it, when the other holders have no fresh strikes among themselves. That is untried.
Seed 50366 looks the same, though we did not trace it as far: 53 s after a storm with datagrams up to 10 s late, a holder whose syncs had taken
up to 2 s for 15 s still served in every range.

A named test noticed each of the 125 mutations. They ran on builds from `ba5e1bd` to `77d8116`, with the quickest tests first.
Two still applied but no longer compiled, which `--check` cannot see.

## Do the faults happen?

A storm skips a fault that would pass its budget, so a kind might never strike in a small network. Each campaign now prints
how many of each took effect. In 100 seeds for each size (`--seeds 900001..900100 --peers N`):

| peers at the start | 3 | 4 | 5 | 6 | 7 | 8 | 16 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lost datagrams | 35,649 | 57,602 | 52,588 | 101,596 | 138,995 | 125,031 | 210,158 | 597,024 |
| duplicated datagrams | 14,615 | 26,952 | 17,052 | 43,824 | 43,660 | 63,969 | 107,690 | 166,634 |
| late datagrams | 15,697 | 25,349 | 20,907 | 31,322 | 44,315 | 60,634 | 74,402 | 254,702 |
| one-way partitions | 190 | 169 | 201 | 149 | 181 | 201 | 181 | 205 |
| pauses | 182 | 195 | 194 | 171 | 210 | 170 | 206 | 190 |
| drifts | 220 | 179 | 207 | 192 | 242 | 193 | 238 | 210 |
| power cuts everywhere | 124 | 123 | 141 | 175 | 126 | 124 | 100 | 141 |
| torn files | 463 | 515 | 627 | 829 | 759 | 803 | 1,272 | 3,184 |
| old disks | 91 | 114 | 103 | 100 | 88 | 119 | 97 | 98 |
| empty disks | 82 | 91 | 112 | 92 | 108 | 96 | 105 | 93 |
| damaged disks | 86 | 85 | 96 | 113 | 90 | 90 | 88 | 105 |
| full disks | 128 | 129 | 123 | 169 | 129 | 116 | 126 | 155 |
| new addresses | 86 | 104 | 89 | 89 | 84 | 97 | 96 | 93 |
| leaves | 28 | 75 | 122 | 100 | 119 | 139 | 127 | 119 |
| deaths | 20 | 45 | 66 | 74 | 72 | 75 | 65 | 80 |

Three peers may not lose one, so their leaves and deaths come after a join. The size that a seed draws is at most 16, and
ranges move between teams only from 96 peers on: that code needs `--peers 100`, at about 8 s a seed.

## What it missed

- **A peer that spun at 100%.** One reading of the clock was compared with a later one, and simulated time stood still
  inside a callback. Each reading now takes a microsecond.
- **Ghosts of busy publishes**, found on real processes. A first holder that was cut off finished a publish that only it had
  stored. When it was dropped, the catalogue entry and the postings stayed, with no record to lead a removal to them.
  The simulator checked no catalogue, and even with that check 187 seeds did not reach it: it needs a partition of over
  20 s, and storms are shorter. A scripted scenario does. The janitor now saves the record at every holder first.
  Real processes then showed the mirror case: the cut-off holder came back after the others had compared their copies, so it
  alone had the listing and nobody finished the publish. Holders now compare again when it returns, and the janitor sweeps
  after a repair.
- **A collapse under load** on 540 real peers. Work takes no simulated time in these runs, so they cannot overload.
- **One broken pair of peers** kept a range's writes `busy` for as long as it lasted, and [syncs of over 3 s](slow-or-dead.md) let no epoch
  be decided. Storms heal before progress is required, and their syncs take at most 2 s. Each has a test of its own now.

## Mutations: whole networks are poor at single rules

We expected random storms and the whole-network tests to notice a broken rule. Of the first 15 mutations, the tests of that
time missed 7, among them "a write reaches the filling holders" and "two holders acknowledge nothing". Most rules guard a
window of milliseconds that needs two or three other accidents, and the rules back each other up. Three changes followed:

1. The simulator looks inside peers at each decision and acknowledgement, and does not wait for a read to fall in the gap.
2. A fault that loses one kind of request leaves a peer behind in one respect only.
3. Scenarios put one real peer among scripted ones, and take a few milliseconds each. These catch the most.

Now a named test notices every mutation. Random seeds alone, 24 of them, noticed these of a sample:

| noticed | not noticed |
| --- | --- |
| no lease; a lease that ignores drift; a restarted holder serves; fillers get no writes; a version outlives its epoch; a frozen word takes postings; a reader ignores a plan | restarted voters count; recovery from two disks; the fence is ignored; an accepted value is ignored |

So a long campaign is evidence about how the parts combine, and weak evidence about Paxos. The models and the scripted
scenarios carry that.

One mutation at first "failed" for the wrong reason: removing a function's only `co_await` left it without a return value,
and the tests crashed. Read which test fails, and how.

Some rules of the starting design have no mutation, because our design has no place to break them:

| rule | why |
| --- | --- |
| the first holder never assigns a ticket while passing a write on | The version is inside the publisher's signature. |
| the first holder passes on even what it already stores | It never looks at what it stores before passing a batch on. |
| cursors follow posting keys, not private cells | The store's scan offers no other order. |
| readers check the phase again after scanning | A lookup and the read of its word's fate are one step on one thread. |
| a retirement is saved before its plan leaves the configuration | A plan is an entry of the word, and the retirement is a later version of it. |
| a leaving holder keeps acknowledging for one more period | It gives up its lease and proposes its own drop, so nobody waits. |

The right to found expires in `mosaic peer`, outside the simulator.

## The simulator in 0.7.0

### Long campaigns

```sh
tests/simulator/campaign/build      # 12 minutes of CPU; installs the LLVM tools that it needs
build-campaign/bin/mosaic-campaign --seeds 1..100000 --jobs 32
```

`mosaic-campaign` is the same program at about twice the speed. It is compiled for this processor from a profile, and has
a simpler allocator. **Checksums stand in for the cipher and for signatures** in it. They have the same lengths and refuse
a wrong key, signer or byte, but hide nothing. No protocol step differs, so a seed has the same trace in both programs:
the build script compares 40 of them. Replay a failure with either.

The last large campaign ran 5,000 seeds at `1b68479c`, with 1.4 million acknowledged writes. None lost a write or gave a wrong answer. One failed on clean-up, and one on recovery.
The journal has [that campaign](long-checks-before-0.6.0.md), [those before 0.5.0](long-checks-after-the-fixes.md#seeds) and [the earlier ones](#after-hubs-trials-the-door-and-resignations).

### A run

A run founds a network and puts it through three **storms**, which are spells of random faults under load. After each it requires a full recovery.
Users publish, search, get, and remove by id and by name. Pictures and lists are small, so that words split,
merge and stripe within seconds.

| faults | |
| --- | --- |
| network | loss up to 25%, duplication, delay, datagrams up to 12 s late, two-way and one-way partitions, loss of one kind of request only |
| process | clean stops, crashes, power cuts of one, some or all peers, pauses, clocks 2% off, wrong calendars, joins, `leave`, a changed address, death |
| disk | torn and dropped unsynced writes, an old copy, an empty folder, a changed byte, a full disk, slow and failed syncs |
| slowness | one peer or its whole machine has a thin line, loses 20 to 50% of its datagrams or all the large ones, syncs slowly, or stutters |

Some faults wait for an acknowledgement, a handover or a repair, and strike in the middle of it. A storm stays within the
limits in [guarantees.md](../docs/guarantees.md): at most two peers (one of three) lose their disks' contents, or else at most
two die. Some runs end with a storm that has no limit on deaths. Answers must then stay right, but nothing need recover.
If a storm leaves only one machine of three, the run adds another before it requires recovery, since writes [wait for one](../docs/peers.md#machines-and-regions).

| check | when |
| --- | --- |
| [promise](../docs/guarantees.md#the-promises) 1: each posting is in three peers' stores | at each acknowledgement |
| promise 1: a record's holders agree on its filing, and each posting is at every holder of its word | after each recovery |
| with three machines or more, each posting is on two | at the first acknowledgement of an image, between storms |
| every range is on as many machines and in as many regions as can be | a minute after the uneven machines have joined |
| promise 2: the image is top, for itself and for a copy with one descriptor changed | each search |
| promise 3: no removed listing is shown, and no acknowledged one is missing | each search and `get` |
| promise 4: the only failure is `busy`, it comes by the deadline, and an answered lookup has its posting | each request |
| no epoch is decided twice, and no dropped holder's lease ends after its fence | after each decision, and twice a second |
| every peer that would answer for an image, with an end that has not been told, has its acknowledged writes | at each acknowledgement and each new lease |
| no holder keeps a posting elsewhere than it is filed, a posting of a removed image, its descriptors, filing or thumbnail, or the list of a retired word | after each recovery |
| an image is live at all of its holders or at none | after each recovery |
| of the images that replaced each other under one name, exactly one is live | after each recovery |
| each publisher's catalogue agrees with its acknowledged writes | after each recovery |
| progress: healthy peers acknowledge a publish within 5 s, and complete a search | from 10 s into a storm whose only fault is one slow peer or machine. One storm in five is of that kind |
| recovery: four copies, on two machines if there are three, all voters and no dead one, one vocabulary, no pending work, complete answers | within 5 simulated minutes of each storm |

A network counts as recovered only once no peer is suspended, so no check sees what a suspended holder keeps.
If the check of every posting is itself the first to read injected damage, that holder must stop answering for the word
at once. The network must then settle again, and the whole check is repeated.

Random runs do not simulate CPU time, threads, a pause in the middle of a callback, or HTTP.
A storm's syncs take at most 4 s. Progress is required only during the storms of one slow peer or machine, so
another fault that merely keeps writes `busy` until its storm ends goes unnoticed. A random run averages five splits, so only
the fixed sequences of `tests/simulator/scenarios` have a vocabulary so large that a search limits its words.

### Wide runs

`--wide` adds all of these, or those that follow it by name. The first four are requests beside the usual ones. One of the others follows each
storm's recovery, and must end in another with nothing lost. It combines with `--uneven`.

| name | adds |
| --- | --- |
| `edits` | edits that race with a removal or a replacement. An edit succeeds only on a listing, and after each recovery some image of its name has its title |
| `abandoning` | writes whose client gives up, at times while their peer is paused, and then does the opposite, which must win |
| `twins` | families of 28 images that differ in one descriptor each, half of them with keypoints. Their single lookups are not checked, since an answer has room for four |
| `texts` | in `fork` and `backup`: edits of each text, withdrawals, replacements, and publishes without texts. Afterwards each part must be as it was last acknowledged |
| `leave` | `leave` within 5 s of as many deaths as a range works through. Three voters that are [left of more](../docs/guarantees.md#what-stops-the-service) work through none, so one's death is followed by a `recover`, and counted in the totals |
| `recover` | `recover` after deaths in a power cut, after the deaths of two holders while a third was behind, or after the loss of the large machine |
| `fork` | `recover` while one range's holders work on behind a partition. Both sides publish and remove the same images, also across the healing. Shut-out peers rejoin, and power cuts interrupt the hand-ins. Answers are checked again once the network has settled. Until then the epochs and leases of rebuilt ranges are not, and afterwards some [leftover postings](../docs/known-issues.md#leftovers-and-exceeded-bounds) are excused |
| `freeze` | any number of machines, or a region, frozen with their clocks, often in a handover or a search. The others remove and publish meanwhile, and the thawed peers search before they hear of it. For 3 s only their answers are checked, and not their leases |
| `backup` | a backup and its restore, both under load |
| `foreign_folder`, `lone_recover`, `restore` | a peer that starts on a folder of another founding, after a `recover` of its own, or from the past that was given up when the other folders were put back. It must be told why it cannot join |
