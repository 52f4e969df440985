# Copies that a recovery overrules are handed in

**The problem.** A small `recover` outranks holders that were only cut off. When they heard of it they deleted their copies unread. On 16 real peers, 96 publishes crossed the healing of the partition.
In three runs 1, 0 and 10 records were lost. Another 2, 0 and 61 images kept their records, and complete searches missed them 45 s later: their postings had gone to the overruled holders, after the repair had passed.
A peer that a large recovery had shut out could come back only with an empty folder.

## Options

| option | why not |
| --- | --- |
| Merge the copy entry by entry. | [Tried](bugs/small-recover-overrules-live-holders.md). A handover's checkpoint came along, and 22 of 30 later images were missed. |
| Fence the old holders first. | [Tried](bugs/restart-revives-an-unfinished-recover.md). Peers behind a partition never see the fence. |
| Hand in the records alone. | It mends the 11 lost records above, and none of the 63 missed images. |
| Hand in the records, and start a new era so that the repair runs again. | Every laptop that wakes would start a repair that asks all ranges. |
| Hand in the live postings too. | An old copy would bring back the codes of removed images, and the file would be as large as the copy. |
| **Hand in the records, and finish again the images of which the range lacks something.** | Chosen. The cost follows the copy. A trace takes 32 bytes, and a posting's entry 101. |

[The format](../docs/formats/hand-in.md) has the steps. Some smaller choices:

- **A random id for each rebuild,** and not the era, tells which copies have forked. Two recoveries can reach one era.
- **Pieces of 8 MiB, each written whole under a random name.** With a fixed name, a crash after the deletion would have replaced the good file by an empty one.
- **The range learns of a hand-in by notices that lapse.** A stored mark would leave it `partial` for ever if that peer died.
- **`--rejoin` works on the closed store.** The first plan marked the whole store as overruled and let the new peer run beside it. Reading the index showed that it learns retirements from any stored ending, so it would have gossiped the other past's vocabulary.
- **`--rejoin` is never automatic, and yields to any peer of the invite that accepts the folder.** Otherwise a network in a power cut could defect to a lone `recover`.
  It still refuses a folder with another secret, whose listings were never meant for that network.

## What the first version got wrong

It passed its scenarios and the trial on real peers. The simulator's `fork` episode, in which both sides write the same images while words split, found the rest. The first row came from a scenario.

| seen | cause | rule now |
| --- | --- | --- |
| Old holders served a range 33 s after the healing. | They had replaced their witnesses, and asked the route's holders only if their copy had data. | Every holder asks once a route is ahead of it. |
| A posting was lacking, in 3 of about 90 seeds. | An overruled word was frozen, and had sent the publish on to its plan's successors. The copy had no trace of that. | The successors' postings count as traces. |
| A live image's posting was deleted, in 1 of 199 seeds. | The repair swept the postings of the lost record. The record and its done mark then reached the rebuilt range ahead of the hand-in, so the merge saw nothing new. | The copy's own records are always finished again. |
| A removal was lost, in 1 of 199. | Its tombstone had come ahead in the same way, at a version too low for the new era. | Such a tombstone is saved again. |
| A publish was lost, in 1 of 199. | An older tombstone was merged between its taking a version and its write. It passed for a removal that had overtaken it. | A write that a merge has overtaken takes a new version. |
| Lookups missed in a later storm, in 3 of 199. | A rebuilt range had lost its retired words' endings, which then lived only in files that are never synced. | The repair stores them again. |

Only the deleted posting was followed write by write. The other causes were read from the logs and the code, and any change draws other faults for a seed. So each of the first five has a scenario that fails without its rule.
The wrong guess behind three of them was that a fork has two sides until it ends. In fact routes, writes and epochs cross at different moments.

Two more seeds failed because the checker knew only one plan of a word that both sides had retired.

## What the checker excuses

At first a fork switched off the checks of decisions, leases, records and copies everywhere, and excused every old posting of a rebuilt range's images for the rest of the run.
So 126 seeds ran with reports in place of the excuses. No range that was never rebuilt broke a rule, and no publish lacked copies, once a peer that is down or handing in counts as one.
One seed had stray postings, all under words to which no lookup leads. Those checks are now on, and an old posting is excused only if its image was written during a fork.
The excuse for rival plans was never needed there. It stays, since the two sides file by different plans.

## What remains

- The sides disagree until they have met and the hand-in has ended. A complete search can miss a crossing publish until an overruled holder hears of the recovery. If all those holders die first, that lasts.
  Nothing can prevent that, since the old holders acknowledge without asking anybody. From then on [answers say so](bugs/complete-answers-during-a-rejoin.md).
- Postings stay where the other side put them, if they came after the sweep or lie under the successors of a plan that was given up. They only take room, until [spot checks](bugs/abandoned-successors-keep-postings.md) find their images gone, so after a fork the checker excuses them.
- A peer without room to set its copy aside keeps that range `partial` until it has room or is stopped. The holders' logs name it.
- A peer that is overruled in the middle of `leave` can exit before its hand-in. A start with `--rejoin` takes that up again.
- A recovery from before rebuild ids overrules as it did then.

**Tests.** `tests/simulator/scenarios/forks_test.cpp`, which caught each of the 14 mutations of `tests/mutations/forks.toml`, and `test_forks.py` on real peers.

## An invite that named both sides

The test of `--rejoin` failed in one of two full runs. Its peers' logs said that "a peer of the invite accepts this folder". An invite named random peers of the directory, which just after a recovery still lists the other side as alive.
Letting only the invite's maker judge would not do, since the emptied folder could then take its lineage from one of those others. An invite now names only peers that answer its maker.
