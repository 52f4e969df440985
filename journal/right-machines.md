# Votes and copies on the right machines

## The problem

Eight reproductions on real peers had three causes: [ranges saw only their 48 nearest peers](bugs/ranges-see-only-their-neighbours.md), [nothing capped a machine's votes among seven](bugs/one-machine-gets-a-fourth-vote.md),
and [a holder without a vote never planned](bugs/last-holder-has-no-vote.md). Nights, regions and machines each had a rule of their own, in four places, and areas would have been a fourth kind.

## The design

**A hazard** is a night, a machine, a region or an area. None gets a fourth vote while another member could vote, and they rank in that order.
A witness is recruited if dealing the votes again with it lowers the excess. Since the test is the deal itself, recruiting and dealing cannot disagree, and a vote is not handed back and forth.

**A neighbourhood** is the 48 nearest peers, and the first ones beyond that meet a need that those leave open: a machine with room, a peer that stays up, a large area. The directory tells all of that, so the walk costs no message.
The founding, the repairs and the choice of whom to ask share that one list of needs.

| option | why it lost |
| --- | --- |
| Ask the next 48 after each vain search | Searches are a minute apart, so one rare machine among 60,000 peers would take a day to find. |
| Widen fourfold until the needs are met, as for machines before | A repair asks only 18 of them, and found the rare one by luck. |
| Count each hazard's spare votes by itself | Four steady peers on one machine and four laptops satisfy each count, and no seven of them satisfy both. |

These were ruled out by argument, and not built.

## What is left

- The deal is greedy. If all steady peers are in one area, laptops there can take its three votes first, and the night then forces a fourth.
- A need that nobody can meet, as when all peers are part-time, walks the whole directory at each search.
