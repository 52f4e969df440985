# Journal

Why the design is as it is. Each file has one problem, the options that were tried, their numbers and the failures.
Figures are of the day on which they were taken; the current ones are in [docs/performance.md](../docs/performance.md).
Older files also use older names: a seat is now `Replica`, the steward `Reconfigurer`, the gardener `WordPlanner`, the janitor
`Finisher` and a word's fate `Ending`. [experiments](experiments) holds the programs and patches behind the figures. It is not
built, and each fits the sources of its day. Some commits that are named here are not in the history, since they were folded into
later ones. All of those after 733fc8e are part of b5476f6.

| this later entry | replaces |
| --- | --- |
| [one look](one-look.md) | the second look, and part of the word policy |
| [packing](packing.md) | the weights and the counts of lookups in one look |
| [one retry account](retries-and-overload.md) | the first door, and the separate budgets for retries |
| [the door](door.md) | the signal and the door of one retry account |
| [suspension](suspension.md) | much of "slow or dead" |
| [trials](trials.md) | the way in which a suspended holder first came back |
| [resigning](resigning.md) | the wait for a slow holder's lease to run out |
| [one balancer](one-balancer.md) | the two balancers of "where ranges live" and "teams of four", and the word policy's waits for hot words |
| [hubs](hubs.md) | in large networks, the direct writes of "what a write waits for" |
| [upkeep](upkeep.md) | heartbeats in both directions, and gossip's tree of digests |
| [the slowest searches on separate machines](slowest-searches.md) | the short time slices of "the search tail" |

| subject | files |
| --- | --- |
| bugs | [one file for each](bugs), with its cause, its fix and what failed on the way; [what the fixes cost](cost-of-the-fixes.md); [the tests that changed with them](changed-tests.md); [wider checks](wider-checks.md); [the long checks after the fixes](long-checks-after-the-fixes.md); [thirty doubts about the promises](doubts-about-the-promises.md) |
| start here | [the first working version](first-working-version.md), [the figures of 0.4.0](figures-of-0.4.0.md) |
| losing nothing | [a floor of two machines](floor.md), [dating copies without a calendar](network-clock.md), [stamps](stamps.md), [judging tombstones](judging-tombstones.md), [merging records](merging-records.md), [online backups](online-backups.md), [what a backup catches](what-a-backup-catches.md), [hand-ins](hand-ins.md), [mending](mending.md), [whom `recover` calls](whom-recover-calls.md) |
| not guessing | [a sync as a plan](sync-as-a-plan.md), [the first sync after an upgrade](sync-after-an-upgrade.md), [notes](notes.md), [what the page sends](page-writes.md), [pictures that were passed over](pictures-passed-over.md), [room for listings](room-for-listings.md) |
| what a peer runs on | [one kernel is one machine](one-kernel-is-one-machine.md), [strangers must reach a holder](strangers-must-reach-a-holder.md), [naming another version](naming-another-version.md), [what the kernel promises](what-the-kernel-promises.md) |
| transport | [one datagram RPC](transport.md), [detours round broken paths](detours.md), [cheap messages](cheap-messages.md), [an idle peer's upkeep](upkeep.md) |
| replication | [write to all, read from one](replication.md), [what a write waits for](wide-writes.md), [hubs](hubs.md), [one layer retries writes](write-retries.md), [repair](repair.md), [leaving](leaving.md) |
| slow and lost peers | [slow or dead](slow-or-dead.md), [suspending slow holders](suspension.md), [trials that nobody waits for](trials.md), [a slow holder gives up its lease](resigning.md), [what a partition costs](partitions.md) |
| placement | [where ranges live](placement.md), [teams of four](teams.md), [balance that makes little news](calm-balance.md), [the busiest of 60,000](full-size-balance.md), [one balancer for every size](one-balancer.md), [what the busiest peers do](busiest-peers.md) |
| outages | [observe, judge, act](observe-judge-act.md), [who votes](votes-by-region.md), [what an outage puts off](outages.md), [stalls and regions](stalls-and-regions.md), [five voters](five-voters.md), [clean stops](clean-stops.md), [sleepers](sleepers.md), [distant fills](quick-fills.md), [a range without a quorum](rescue.md) |
| volunteers | [datagram format 5](datagram-format-5.md), [rolling upgrades](rolling-upgrades.md), [members](members.md) |
| collections | [the report of copies](report-of-copies.md), [deleting in a sync](deleting-in-a-sync.md), [pictures from the web](pictures-from-the-web.md), [fetching safely](fetching-safely.md), [what a publish reads](what-a-publish-reads.md), [the public port](public-port.md) |
| gossip | [lasting links](gossip.md), [a budget and a tree](gossip-budget.md), [routes without suspensions](routes-without-suspensions.md) |
| reads | [hedging](reads.md), [volleys](volleys.md), [the search tail](search-tail.md), [the slowest searches on separate machines](slowest-searches.md), [spare cores](spare-cores.md), [leases by other machines' clocks](reads-without-confirmations.md), [keepers](keepers.md), [warm wake-ups](warm-wake-ups.md), [two round trips](two-rounds.md), [the asker's time](the-askers-time.md), [`partial` at once](partial-at-once.md) |
| overload | [the first door](overload.md), [work caused by failure](overload-collapse.md), [remedies at full size](full-size-collapse-remedies.md), [one retry account and one signal](retries-and-overload.md), [a door that hears from every datagram](door.md), [a late network does less work](pressure.md) |
| store | [the store](store.md), [cells and signatures](cells.md), [cold reads](cold-reads.md), [a peer in 64 MiB](peer-memory.md) |
| vocabulary | [the handover](handover.md), [when words change](word-policy.md), [border merges](border-merges.md), [checks on real peers](vocabulary-checks.md) |
| publishing | [records and clean-up](records-and-clean-up.md), [leftover postings](leftover-postings.md), [where a posting is filed](filing.md), [what a publish costs](publish-cost.md), [replacing and amending](replacing-and-amending.md) |
| searching | [pruning](pruning.md), [the second look](second-look.md), [one look](one-look.md), [packing lookups by team](packing.md), [twins](twins.md), [scores](scores.md), [the verdict `copy`](copy-verdict.md), [insets](insets.md), [a closer look](closer-look.md), [what a search costs](search-cost.md), [an asker among 60,000 peers](cold-asker.md), [400 million images](density.md), [one exact descriptor](lone-descriptors.md), [photographs of works](photographs-of-works.md), [trials of matching](matching-trials.md) |
| pictures | [extraction](extraction.md), [reading files](reading-files.md), [synthetic images](synthetic-images.md), [the wait for a picture](picture-wait.md), [files of phones and cameras](ordinary-files.md) |
| the program | [HTTP and the start](http-and-peer.md), [peers at home](home-peers.md), [joining from home](joining-from-home.md), [ids on Arm](ids-on-arm.md), [changing addresses](changing-addresses.md), [what starts and syncs remember](settings-and-syncs.md), [health](health.md), [the load generator](load-generator.md) |
| scale | [1,000 peers on a machine](many-peers.md), [40 machines](forty-machines.md), [200 machines](two-hundred-machines.md), [1,000 machines](thousand-machines.md), [60,000 peers](sixty-thousand-peers.md), [an unattended trial](unattended-trial.md), [large collections](large-collections.md), [3,000 peers with faults](trial-step-a.md), [what grows with the network](what-grows-with-the-network.md), [a slice of the full size](slice.md), [the figures of 96fc6b6](figures-of-96fc6b6.md) |
| checking | [all the checks in twelve minutes](quick-checks.md), [the simulator](simulator.md), [models](models.md), [the promise check](promise-check.md), [testing slow peers](stress-trials.md), [reviews](review.md), [forks and restores from outside](checking-merges-from-outside.md), [the new reads](checking-the-new-reads.md) |
