# Who votes: regions and part-time peers

## The problem

A search needs every range, so a few ranges without a quorum spoil nearly all searches.

- **Regions.** Founding dealt each range's votes 3, 2 and 2. Moves and repairs weighed only machines. After 70 s of plain searches on 150 real peers, 8 of 256 ranges had four votes in one region,
  and after a day of sleepers 42 of 268. The health said `healthy`.
- **Part-time peers.** Any peer could vote and hold. With a third off at once, 11 and 37 of 256 ranges lost their majority in two runs, and nothing was complete or saved until morning.

## The rules

The choice of voters is one greedy loop, and each rule is a field of its rank: present, then not the fourth part-time vote, then not a region's fourth, then a holder, then steady, then on a machine with few votes.
Each also has a test in `lacks_members`, which makes the first holder recruit witnesses. Votes move without data.

Members that are retiring do not count when recruiting. Otherwise a move is safe only until they let go, and one epoch in between has the fault.

For copies, the number of steady holders, up to two, is a field of `Spread`. The balancer, the repairs and the choice of who retires already refused to lower that, so none needed a rule of its own.

| option | why it lost |
| --- | --- |
| Keep exactly 3, 2 and 2 | 3, 3 and 1 outlasts the same losses, and needs fewer exchanges. |
| Have the balancer refuse moves that tip the votes | Repairs tip them too, and an exchanged witness costs less than a lost move. |
| All four holders always vote | If the other regions are full, all four are in one. The fourth now goes without a vote, as a hot range's extra holders do. |
| Only steady peers hold | A third of the disks would be idle. With two of four, up to half of the peers can be part-time before the others carry more. |
| One steady holder | Each night would leave single copies. |
| Machines before steadiness among witnesses | A server with eight laptops would stop each night. Now it has four votes, so its loss needs `recover`, but that is rarer than night. |
| A flag in the peer's row for the health | When a region returns, every first holder would set it and clear it. Each member judges its own ranges instead, which is free. |
| `degraded` whenever a region has a majority | One volunteer in a third region would make a network degraded for good. That case is a reason under `healthy`. |

These were ruled out by argument, and not built.

Safety does not rest on who votes. But one epoch can now exchange all seven, and `succeeding.pml` had tried only three newcomers. It holds with any number.

## Figures

One run each of `bench/outages`, on three cores of a shared machine, with every answer checked.

| | before | after |
| --- | --- | --- |
| `region --peers 150`: ranges with a region's majority after 70 s | 8 of 256 | 0 |
| complete searches in the first 10 s after the loss | 0 of 140 | 139 of 139 |
| in the next 80 s | 1 of 1,233 | 1,219 of 1,219 |
| saved publishes in that time | 0 of 157 | 152 of 152 |
| healthy | never | within 90 s |

Later runs, on four cores:

| | complete searches | saved publishes |
| --- | --- | --- |
| `region --peers 150`, with the data in memory: the 90 s after the loss | 1,362 of 1,362 | 186 of 186 |
| the same on a disk that other work was stalling | **59 of 1,323** | **0 of 168** |
| `night`: 40 of 120 peers go off at once, and return after 90 s | 1,778 of 1,778 | 248 of 248 |

The second run had saved only 65 of 153 publishes before the loss, and was not healthy 3 minutes after it. Its logs were not kept. Our guess is that the stalls had unseated voters, and the region went before they were made up.

## What is left

- A peer that is shut down each night is [known as part-time](sleepers.md#who-is-part-time) only from its third morning.
- If two of three regions have only part-time peers, the night wins, and the third region has the majority.
