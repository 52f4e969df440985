# Three small models instead of one

## The problem

Epochs, leases, restarts and fills interact, and the starting rules had been checked only in part. One model of them
all does not fit: voting alone has 3.8 million states at 4 voters.

## The choice

Each model assumes what the one before it shows. `voting` shows one decision an epoch. `leases` takes decisions as
given and shows that a dropped holder has no lease. `filling` takes both as given and shows that whoever may answer has
every acknowledged write. It is scaled down to 2 copies and one old disk. Every rule can be switched off, and the tests
require a counterexample when it is.

| model | size | states | result |
| --- | --- | --- | --- |
| voting | 3 voters, 1 forgets | 87,649 | holds |
| voting | 4 voters, 2 forget | 3,751,049 | holds |
| voting | 5 voters, 2 forget | 91,060,893 | holds (13 minutes) |
| leases | 3 voters, 2 epochs | 989,005 | holds |
| filling | 3 peers, 3 epoch changes | 4,954,049 | holds |

| rule left out | states searched before the counterexample |
| --- | --- |
| the larger recovery quorum | 1,774 |
| starting counts as a promise; learning does | 631; 60,353 |
| wait for the promise; stop renewing after accepting | 7,478; 2,506 |
| count a lease from the asking | 2,403 |
| restarted voters grant nothing | 230,730 |
| distrust restarts | 1,031 |
| read several disks; list every set; listed peers keep data | 491,079; 2,846,652; 1,128,472 |
| acknowledge in one epoch; the source knows the filler's epoch | 717,582; 860,231 |
| a fill counts for one admission | 46,544,940 (6 minutes, so not in the test suite; before one unrestarted disk could suffice) |

## Suspension and return

To `filling`, a suspension is a drop after which the peer may keep its copy, and a stand-in is a filling holder that never
fills. So we expected to need a new rule for `history`, and did not: a write reaches every serving holder, so listing three of them
is right whoever else took part. We also checked the rule that stand-ins would want, which keeps the old sets and adds each new set
of writers even while three serve. It holds too (30,919,961 states). Stand-ins were not built, so that variant is not kept.

The return is new. With `-DRETURNS=1` a returner takes only the recent writes of one holder, under the conditions of
`RecentWrites` and `Replica::whole_through`. That holds in 4,529,913 states with one restart, and in 35,651,457 with any number, which
takes four minutes and so is not what the tests run.

| rule left out | states searched before the counterexample |
| --- | --- |
| it returns as a filler, even if it has caught up while suspended | 14,499 |
| it has served, not only filled; in this very run | 79,063; 91,078 |
| it has kept its copy | 1,629,171 |
| the source has forgotten no later write; knows the returner's epoch | 857,936; 1,656,024 |
| the source has been a holder throughout | 23,033,416, with four epoch changes. Three show nothing |

The model lets a dropped holder answer nothing. Dropping a filling holder without waiting for its lease is outside it: the
argument is that a holder learns of its promotion only in an epoch whose voters count learning as a fresh promise.

## What they do not cover

Filling with four epoch changes did not finish in 15 minutes. Nor do they cover seven voters, range splits, clock drift, stand-ins at old addresses and the code itself. The simulator has those.
