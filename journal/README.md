# Journal

Why the design is as it is. Each file has one problem, the options that were tried, their numbers and the failures.
Figures are of the day on which they were taken; the current ones are in [docs/performance.md](../docs/performance.md).
Older files also use older names: a seat is now `Replica`, the steward `Reconfigurer`, the gardener `WordPlanner`, the janitor
`Finisher` and a word's fate `Ending`. [experiments](experiments) holds the programs and patches behind the figures. It is not
built, and each fits the sources of its day.

Later entries replace some earlier ones: [one look](one-look.md) the second look and part of the word policy,
[one retry account](retries-and-overload.md) the door and the budgets, and [suspension](suspension.md) much of "slow or dead".

| subject | files |
| --- | --- |
| start here | [the first working version](first-working-version.md), [the figures of 0.4.0](figures-of-0.4.0.md) |
| transport | [one datagram RPC](transport.md), [detours round broken paths](detours.md), [cheap messages](cheap-messages.md) |
| replication | [write to all, read from one](replication.md), [what a write waits for](wide-writes.md), [repair](repair.md), [leaving](leaving.md), [slow or dead](slow-or-dead.md), [suspending slow holders](suspension.md), [one layer retries writes](write-retries.md) |
| placement | [where ranges live](placement.md), [teams of four](teams.md), [balance that makes little news](calm-balance.md), [the busiest of 60,000](full-size-balance.md) |
| gossip | [lasting links](gossip.md), [a budget and a tree](gossip-budget.md) |
| reads | [hedging](reads.md), [volleys](volleys.md), [the slowest searches](search-tail.md), [spare cores](spare-cores.md) |
| overload | [the door](overload.md), [work caused by failure](overload-collapse.md), [remedies at full size](full-size-collapse-remedies.md), [one retry account and one signal](retries-and-overload.md) |
| store | [the store](store.md), [cells and signatures](cells.md), [cold reads](cold-reads.md), [a peer in 64 MiB](peer-memory.md) |
| vocabulary | [the handover](handover.md), [when words change](word-policy.md), [border merges](border-merges.md), [checks on real peers](vocabulary-checks.md) |
| publishing | [records and clean-up](records-and-clean-up.md), [leftover postings](leftover-postings.md), [where a posting is filed](filing.md), [what a publish costs](publish-cost.md), [replacing and amending](replacing-and-amending.md) |
| searching | [pruning](pruning.md), [the second look](second-look.md), [one look](one-look.md), [twins](twins.md), [scores](scores.md), [the verdict `copy`](copy-verdict.md), [a closer look](closer-look.md), [what a search costs](search-cost.md) |
| pictures | [extraction](extraction.md), [reading files](reading-files.md), [synthetic images](synthetic-images.md) |
| the program | [HTTP and the start](http-and-peer.md), [peers at home](home-peers.md), [changing addresses](changing-addresses.md), [what starts and syncs remember](settings-and-syncs.md), [health](health.md), [the load generator](load-generator.md) |
| scale | [1,000 peers on a machine](many-peers.md), [40 machines](forty-machines.md), [1,000 machines](thousand-machines.md), [60,000 peers](sixty-thousand-peers.md), [large collections](large-collections.md) |
| checking | [the simulator](simulator.md), [models](models.md), [the promise check](promise-check.md), [testing slow peers](stress-trials.md), [reviews](review.md) |
