# Writes across broken paths

## The problem, and how we knew

Among [a thousand machines](thousand-machines.md), some pairs could not reach each other although both were well. Volunteers' networks will be
no better. A lookup has four holders to choose from. A write had one path to the first holder, and one from there to each of the rest.

Our fault tests had cut such single links all along, but asked only that nothing be acknowledged wrongly, and that all recover after the heal.
Nobody is dropped for one broken path, and rightly, since a majority still hears both ends. So those writes stayed `busy` for as long as it
was broken. A publish needs about 300 ranges. By arithmetic, a writer that misses one machine in a thousand loses a quarter of its publishes.

## Options

| design | |
| --- | --- |
| drop a holder that its first holder cannot reach | Not built. It copies data for what may be a passing fault, lets one deaf peer evict sound ones, and does nothing for a writer. |
| send every overdue write through another holder as well | Not built. Overdue usually means overloaded, and it would triple the bytes just then. |
| relays in the transport, for all requests | Not built. The transport does not know who is near the other end, and reads and votes have their own spare paths. |
| **a small probe through another holder, and the write only if that is answered** | Chosen. |

A slow holder answers the transport's second try with a receipt, so it is never probed. A dead one answers no probe, and so is sent no second
copy. A detour that worked is remembered, because a publish has several steps and ten seconds for all. The direct path is always tried
beside it, so no timer is needed to give it up.

The request that arrives is the same, and could always arrive twice or late. Only one rule is new: the go-between passes on a reply only
from the very run that was named.

## Results

480 simulated peers on 12 machines, of which two cannot reach each other. A peer on one of those writes 600 keys, eight times, 10 s apart.

| | seeds | first write | later ones |
| --- | --- | --- | --- |
| detours from the writer alone | 5 | `busy` after 10 s | all `busy` |
| and from the first holder to the others | 3 | 1.7, 2.6, 2.7 s | 0.14 s |

On 3, 5 and 12 real peers, the [promise check](promise-check.md) cuts up to three pairs of machines apart. Before detours, some peer saved
nothing for its whole wait of 120 s, at each size. With them every promise was kept.

## What went wrong

- We first thought only of the writer. The first row showed that the teams which span both machines were stuck for everyone.
- A peer that was wholly cut off probed for each of its writes, and failed the test that bounds such floods. Probes got a budget of 64,
  and four a second, with a refund for one that succeeds.
- A review found two gaps on 12 simulated peers. Each call had to find its own detour, so of 128 wide writes at once past three broken
  paths, only 37 to 56 were saved in 10 s. And a go-between's death cost a write 8.3 s. All calls to a holder now share what any probe
  finds, and a silent go-between is replaced: all 128 took 1.5 s, and that write 2.9 s.
- Four tests silenced a holder by losing one link or one method, and their writes now succeeded. They block the detours too, and assert what they did before.

## Questions that fed an overload

In an overload every write is overdue. Each then sent probes, and also asked two other holders who follows the first. A budget of 64 probes
was a fifth of a publish's parcels, at four datagrams each, and every peer had its own. The questions had no budget at all.

480 simulated peers on slow machines, with 128 publishes in flight on each for 20 s. Three seeds, all with one probe at a time for each holder:

| probes: at once, each second | questions for a successor | acknowledged | timed out |
| --- | --- | --- | --- |
| 64, 4 | all | 2,389, 2,371, 2,417 | 939, 791, 742 |
| 8, 1 | all | 2,856, 2,551, 3,195 | 704, 663, 23 |
| none | all | 2,988, 2,596, 3,277 | 651, 556, 7 |
| 8, 1 | none | 4,561, 4,155, 4,521 | none |
| 8, 1 | 8, 1, and only if the holder has sent nothing | 5,435, 5,231, 5,401 | none |
| **8, 1** | **32, 2, the same** | 5,402, 5,334, 5,377 | none |

We had blamed the probes, but the older questions cost more. The fourth row also searched for routes after 2 s, where the last two wait 3 s
beyond overdue. The larger budget is for a lost machine in a small network, which silences a dozen parcels of each publish.

| `network_scale`, one run each | 0.3.0 | now |
| --- | --- | --- |
| `crowded` 480, 540 and 600, 128 in flight: acknowledged | 1,994, 1,742, 1,432 | 5,221, 5,094, 5,330 |
| the same: timed out | 916, 776, 1,177 | none |
| 32 in flight: acknowledged | 5,836, 6,337, 6,751 | 5,933, 6,325, 6,827 |
| 32 in flight on stalling machines, next: acknowledged | 806, 339, 363 | 844, 861, 1,033 |
| the same: epochs decided | 0, 22, 0 | **317, 5, 97** |
| 32 in flight after that: acknowledged | 4,739, 4,890, 6,896 | 4,341, 4,199, 6,799 |
| 600, two machines lost: the slowest write | 4.44 s | 4.48 s |

The epochs probably come from the milder overload just before, which leaves a silent peer less benefit of the doubt. When the stalls
followed no overload, six seeds had no epoch before the change, and five in all after it.

One timer now decides that a call is overdue, for both kinds of question. We did not merge the two messages. That would save one datagram
in six, and a peer of 0.3.0 would answer only half of the merged question.

## What is left

- A writer meets most peers only once, so in a large network it pays for finding a detour nearly every time. Detours could be remembered by machine.
- A path that loses most datagrams, but not all, is not avoided.

The two questions have since become one inquiry: see [how writes are retried](write-retries.md).
