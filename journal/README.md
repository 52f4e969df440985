# Journal

Why the design is as it is. Each entry has one problem, the options that were tried, their numbers, and what failed.
Read [How it works](../docs/architecture.md) first, for how things stand today, and keep [the further terms](../docs/formats/README.md#terms) at hand.

An entry's figures and names are those of its day. The current figures are in [Performance](../docs/performance.md). Where "→" joins two entries, the later one replaces all or part of the earlier.

## Start here

| entry | shows |
| --- | --- |
| [Write to all, read from any one](replication.md) | the choice that the rest of the DHT follows from |
| [The handover](handover.md) | how a word splits while it is in use |
| [Votes choose candidates; records decide](scores.md) | why a score needs no statistics of the collection |
| [Sixty thousand peers, and a collapse](sixty-thousand-peers.md) | the first run at full size, and what it taught about overload |
| [Where the time goes at full size](where-the-time-goes.md) | the machines' limit, each phase of a request, and what broke first among 60,160 peers |
| [60,160 peers again](full-size-again.md) | the whole load without a collapse, and what still misses |
| [The last figures of 0.7.0](last-figures-of-0.7.0.md) | 1,440 peers on one computer, a shorter turn for hubs, and a new profile |
| [Machines that their hosts starve](starved-hosts.md) | five cures for the publishes' wait, in a simulation of that trial, and what is left |
| [Judging leases by other machines' clocks](reads-without-confirmations.md) | how searches stay right on frozen machines, without asking the voters |
| [A sync that does not guess](sync-as-a-plan.md) | one rule in place of many fixes |
| [The simulator, and what it missed](simulator.md) | why the promises are also [checked from outside](promise-check.md) |

## Finding pictures

| subject | entries |
| --- | --- |
| reading files | [which features to keep](extraction.md), [as a viewer shows it](reading-files.md), [phones and cameras](ordinary-files.md), [too many images, or none](pictures-passed-over.md), [a third of the time](picture-wait.md), [ids on Arm](ids-on-arm.md) |
| the verdict | [scores](scores.md), [when geometry says `copy`](copy-verdict.md), [insets](insets.md), [photographs of works](photographs-of-works.md), [further views](closer-look.md), [figures for each edit](matching-trials.md), [related pictures](related-pictures.md), [shots on another day](shots-on-another-day.md) |
| what a search asks | [pruning](pruning.md), [a second look](second-look.md) → [one look](one-look.md) → [packing lookups by team](packing.md), [twins](twins.md), [asking fewer teams](fewer-teams.md), [the bodies of strangers](bodies-of-strangers.md), [one exact descriptor](lone-descriptors.md), [among 400 million images](density.md) |
| what it costs | [beside Faiss](search-cost.md), [two round trips](two-rounds.md), [the asker's thread](the-askers-time.md), [an asker among 60,000 peers](cold-asker.md), [spare cores](spare-cores.md), [warm wake-ups](warm-wake-ups.md), [what wakes a peer](what-wakes-a-peer.md) |
| vocabulary | [the handover](handover.md), [when words change](word-policy.md) → [fewer and longer words](one-look.md), [when a hot word splits](fewer-splits.md) → [reads that hurt nobody](harmless-reads.md), [new hot words](new-hot-words.md), [border merges](border-merges.md), [checks on real peers](vocabulary-checks.md) |
| store | [the store](store.md), [cells and signatures](cells.md), [larger than memory](cold-reads.md), [restarts that read only what changed](restarts.md), [a peer in 64 MiB](peer-memory.md), [packed codes](packed-codes.md) |

## Collections

| subject | entries |
| --- | --- |
| publishing | [records and clean-up](records-and-clean-up.md), [postings that outlived their image](leftover-postings.md), [filing](filing.md), [what a publish costs](publish-cost.md), [replacing and amending](replacing-and-amending.md), [room for listings](room-for-listings.md), [profiles and dates](profiles-and-dates.md) |
| syncing | [what starts and syncs remember](settings-and-syncs.md) → [a sync as a plan](sync-as-a-plan.md), [notes](notes.md), [conditional notes](conditional-notes.md), [after an upgrade](sync-after-an-upgrade.md), [deleting](deleting-in-a-sync.md), [what a sync reads](what-a-publish-reads.md), [refusals in place of guesses](refusing-in-a-sync.md), [stories in place of networks](sync-stories.md) |
| the web | [pictures from URLs](pictures-from-the-web.md), [fetching safely](fetching-safely.md), [the public port](public-port.md), [what the page sends](page-writes.md), [the report of copies](report-of-copies.md), [filters, and a site of one's own](filters.md) |
| backups | [of a running network](online-backups.md), [what one catches](what-a-backup-catches.md), [blocks](blocks-in-backups.md), [merging records](merging-records.md), [stamps and ranks](stamps.md) |

## Keeping data

| subject | entries |
| --- | --- |
| writes | [write to all](replication.md), [what a write waits for](wide-writes.md) → [hubs](hubs.md), [one layer retries](write-retries.md), [detours](detours.md), [judging tombstones](judging-tombstones.md), [not waiting for a late holder](fences.md) |
| reads | [hedging](reads.md), [volleys](volleys.md), [the search tail](search-tail.md) → [on separate machines](slowest-searches.md), [proofs](reads-without-confirmations.md), [keepers](keepers.md), [juries](juries.md), [through a cut](through-a-cut.md), [grades](grades.md), [a queue that begins](a-queue-that-begins.md) → [spares and excuses](spares-and-excuses.md), [`partial` at once](partial-at-once.md) |
| slow peers | [slow or dead](slow-or-dead.md) → [suspension](suspension.md) → [coming back](trials.md), [resigning a lease](resigning.md), [observe, judge, act](observe-judge-act.md) |
| lost peers | [repair](repair.md), [distant fills](quick-fills.md), [leaving](leaving.md), [clean stops](clean-stops.md), [sleepers](sleepers.md), [dating copies without a calendar](network-clock.md) |
| outages | [partitions](partitions.md), [what an outage puts off](outages.md), [who votes](votes-by-region.md), [five voters](five-voters.md), [votes in bundles](bundled-votes.md), [stalls and regions](stalls-and-regions.md) |
| recovery | [a range without a quorum](rescue.md), [whom `recover` calls](whom-recover-calls.md), [mending](mending.md), [hand-ins](hand-ins.md) |
| what counts as a copy | [a floor of two machines](floor.md), [one kernel is one machine](one-kernel-is-one-machine.md), [strangers must reach a holder](strangers-must-reach-a-holder.md) |
| balance | [where ranges live](placement.md) and [teams](teams.md) → [one balancer](one-balancer.md), [making little news](calm-balance.md), [the busiest of 60,000](full-size-balance.md), [what the busiest peers do](busiest-peers.md), [learned regions](learned-regions.md), [the right machines](right-machines.md), [providers](providers.md) |

## The network

| subject | entries |
| --- | --- |
| transport | [one datagram RPC](transport.md), [format 5](datagram-format-5.md), [cheap messages](cheap-messages.md), [what the kernel promises](what-the-kernel-promises.md) |
| gossip | [lasting links](gossip.md) → [an idle peer's upkeep](upkeep.md), [a budget and a tree](gossip-budget.md), [routes without suspensions](routes-without-suspensions.md), [the news after a loss](news-after-a-loss.md) |
| overload | [the first door](overload.md) → [one retry account](retries-and-overload.md) → [a door that hears every datagram](door.md) → [pressure](pressure.md) → [the age of datagrams](door-by-age.md), [short buffers](short-buffers.md), [a flood's first sign](first-sign-of-a-flood.md), [a constant control plane](constant-control.md), [publishes through faults](publishes-through-faults.md), [work caused by failure](overload-collapse.md), [remedies at full size](full-size-collapse-remedies.md) |
| volunteers | [slow lines](home-peers.md) → [a limit that sets itself](upload-gauge.md), [reaching a sponsor](go-betweens.md), [joining from home](joining-from-home.md), [changing addresses](changing-addresses.md), [relays](relays.md), [members](members.md), [a second word](a-second-word.md), [peers that missed the first stewards](first-stewards.md), [naming another version](naming-another-version.md), [rolling upgrades](rolling-upgrades.md) → [one new level](one-new-level.md) |
| the program | [HTTP and the start](http-and-peer.md), [founding without stragglers](founding-without-stragglers.md), [health](health.md), [the manual](manual.md) |

## Evidence

| subject | entries |
| --- | --- |
| large runs | [1,000 peers on a machine](many-peers.md), [40 machines](forty-machines.md), [200](two-hundred-machines.md), [1,000](thousand-machines.md), [60,000 peers](sixty-thousand-peers.md), [3,000 peers with faults](trial-step-a.md), [12,000 on 100 machines](trial-step-b.md), [6,000 on 24](twenty-four-machines.md) |
| large data | [ten million images](large-collections.md), [bulk loads](bulk-loads.md), [a trial at full density](dense-trial.md), [a slice of the full size](slice.md), [what grows with the network](what-grows-with-the-network.md) |
| earlier figures | [of the first working version](first-working-version.md), [of 0.4.0](figures-of-0.4.0.md), [of 96fc6b6](figures-of-96fc6b6.md), [of 0.5.0](figures-of-0.5.0.md) |
| tools | [the simulator](simulator.md), [stress rows](stress-trials.md), [models](models.md), [the promise check](promise-check.md), [the load generator](load-generator.md), [synthetic images](synthetic-images.md), [an unattended trial](unattended-trial.md), [all checks in twelve minutes](quick-checks.md) → [their rare failures](rare-failures.md), [a quicker build](quick-build.md) |
| checks | [reviews](review.md), [thirty doubts](doubts-about-the-promises.md), [wider checks](wider-checks.md), [the independent check of 0.7.0](independent-check.md), [trying to break 0.7.0](breaking-0.7.0.md), [its juries](breaking-the-juries.md) and [its relays and second words](breaking-home-lines-and-grades.md), long checks [before 0.5.0](long-checks-after-the-fixes.md), [before 0.6.0](long-checks-before-0.6.0.md) and [before 0.7.0](long-checks-before-0.7.0.md), [forks and restores](checking-merges-from-outside.md), [searches that rest on clocks](checking-the-new-reads.md), [earlier bugs' scripts against 0.7.0](earlier-bugs-in-0.7.0.md) |
| after 0.5.0 | [confirming searches again](confirming-again.md), [fetching with libcurl](fetching-with-libcurl.md), [what was kept of the work after 0.5.0](left-out-after-0.5.0.md), [how a sync learns that notes may be lost](notes-after-a-recovery.md), [one rule for each question of a sync](one-rule-for-each-question-of-a-sync.md), [a search reads every copy](reading-the-crowd.md) → [a crowd is told by its copies](sounding-the-crowd.md) → [calling the roll](calling-the-roll.md), [pacing a takedown](pacing-a-takedown.md), [making orders safe to give](safe-orders.md), [what new testers found after 0.5.0](testers-after-0.5.0.md) |
| level 2 | [merging part by part](merging-part-by-part.md), [reminding lost records](reminding-lost-records.md), [bursts of racing writes](bursts.md), [features version 5](features-version-5.md), [what it costs](what-level-2-costs.md), [settling the manual](settling-the-manual.md) |
| bugs | [one file for each](bugs), named by its symptom; [what the fixes cost](cost-of-the-fixes.md); [every test and promise that changed](changed-tests.md); [open bugs without a test](open-bugs-without-a-test.md) |

## The rules as built

The manual leaves out the thresholds and special cases. These entries end with them, as they stood in 0.7.0.

| subject | entries |
| --- | --- |
| reads | [choosing a holder](volleys.md#the-rules-in-070), [grades](grades.md#the-rules-in-070), [juries](juries.md#the-protocol), [a search](calling-the-roll.md#the-rules-in-070) |
| writes | [hubs](hubs.md#the-rules-in-070), [retries and clean-up](write-retries.md#the-rules-in-070), [suspension](fences.md#the-rules-in-070), [a sync](refusing-in-a-sync.md#the-rules-in-070) |
| data | [the store](store.md#the-rules-in-070), [words](word-policy.md#the-rules-in-070), [handovers](handover.md#the-rules-in-070), [placement](one-balancer.md#the-rules-in-070), [regions](learned-regions.md#the-rules-in-070) |
| overload | [the door](door-by-age.md#the-rules-in-070), [the retry account](retries-and-overload.md#the-rules-in-070), [the control plane](constant-control.md#the-rules-in-070), [partitions](partitions.md#the-rules-in-070) |
| the network | [gossip](gossip-budget.md#the-rules-in-070), [relays](relays.md#the-rules-in-070), [orders](safe-orders.md#the-rules-in-070), [broken holders](a-second-word.md#the-rules-in-070), [health](health.md#the-rules-in-070) |

## Reading older entries

| an older entry's | is now |
| --- | --- |
| seat | `Replica` |
| steward of a range | `Reconfigurer` |
| gardener | `WordPlanner` |
| janitor | `Finisher` |
| fate of a word | `Ending` |
| era of a sequence number | series |

[experiments](experiments) holds the programs and patches behind the figures. It is not built, and each fits the sources of its day.
Some commits that are named here are not in the history, since they were folded into later ones. All of those after 733fc8e are part of b5476f6.
