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

Postings of removed images are counted, not required to be gone: 28 of 38,380 remained in seeds 1 to 60. All three images
concerned were removed within seconds of a split, which drops tombstones. We did not trace them further.
In 888 other seeds, 3 of 420,556 remained.

About 7,000 seeds have run, on successive builds, 120 of them with 40 peers, and another 40 under the sanitizers. That is far
from the 100,000 that we aimed for. The last campaign was 1,343 seeds: 292,646 acknowledged writes, 591,689 complete
reads and no failure. No seed has given a wrong answer. That says less than it seems to, as the next two sections show.

Campaigns of 8 and 15 minutes, on 22 to 30 cores, then found five more stuck recoveries in leaving
([replication](replication.md)) and two in handovers ([handover](handover.md)). All seven seeds pass now.

They also show a fault of the checker, about once in 10,000 seeds (213144 and 218615 at `47c1b2a`, 309243 at
`8fbc6db`). Injected damage lies unnoticed on one holder until the checker's own read of that store finds it. The holder
then reports it, as it should, but the checker has already counted the postings as missing. The checker is unchanged, so a
long campaign can end in that failure. It should wait for the repair and look again.

The last campaign, at `8fbc6db`, ran 19,560 seeds in 15 minutes on 30 cores, with 8.6 million complete reads and no wrong
answer. Besides that fault of the checker, **two seeds still fail** (319298 and 319397). In each a newcomer leaves while
faults hold up the proposal that recruits it for longer than it waits, and restarts then leave a range of 6 voters without a
quorum. A fixed wait cannot close this. The newcomer should be told of the proposal, and stay until it is settled.
Of 8.7 million postings of removed images, 1,879 were still stored.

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
