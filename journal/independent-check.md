# The independent check of 0.7.0

**The problem.** Reads, writes, the door and the store were all redesigned since 0.6.0, each with tests by its author. A model that wrote none of that code compared the promises with [the promise check](promise-check.md), added what was missing, and ran it on real peers.

## The promises

[The check's README](../tests/promises/README.md#what-is-promised-and-what-checks-it) has every sentence of the guarantees beside its check. These are the subjects:

| promise | judged by |
| --- | --- |
| A saved publish is on three live peers, and outlasts two crashes and old, empty or damaged disks | audits, two cross-checks of them, and reading every image back |
| A later search returns it first, also through its postings alone | every search |
| A removed listing never shows again, and a `busy` or abandoned write overrides no later one | every read |
| Faults cost time, and never a right answer. Whatever is missing is said, by `busy` or `partial` | every answer; `calm_answers_are_complete` |
| A peer on an old or empty disk catches up before it votes or answers | `stale_majority` |
| The service goes on through as many crashes as the table says, and beside a broken path. Afterwards it is whole again | waits of 120 s |
| An upgrade in any order loses nothing and revives nothing. Old backups, commands and Python clients work | `bench/upgrade.py`, and the tests of 0.6.0 |

## What the check lacked

| gap | added, in `check stale` |
| --- | --- |
| A peer on an old disk always had up-to-date peers beside it, which corrected it before it could do harm | `stale_majority` cuts off a majority of one range's voters, all of which have missed or forgotten its last writes |
| Among 520 peers, one image in 130 has its record at a given team, so a stale team is seldom asked | That fault chooses its images by their ids |
| Every fault with a bad disk or a cut waited for the last one's repair | `medley` |
| Every run had `--split-at 600`, and frozen clocks always had `--region` | default settings |
| Any `busy` or `partial` read was excused, even without a fault | `calm_answers_are_complete` |
| No search had a filter or `related`, and catalogues were read only at rest | `filters_are_exact`, `names_are_current` |

Each new check rejects a made-up history in `test_checks.py`. We also broke real peers, seven at a time, by three of the [mutations](../tests/mutations). Each cell is one run.

| rule that was broken | `old_folders`, `empty_folders`, `kill_all` and `partition` | `stale_majority`, twice |
| --- | --- | --- |
| `restarted-voters-count` | **kept every promise** | 13 checks fail, with lost and revived images |
| `restarted-holder-serves` | **kept every promise** | 10 checks fail, likewise |
| `restarted-voter-vouches` with `restarted-voter-grants` | **kept every promise** | **no wrong answer,** nor in ten more rounds on 5 and 7 peers. We did not trace what covers for those rules |

Peers that ignored filters failed `filters_are_exact`. Still unchecked from outside: each single posting on the disks, and thumbnails and picture files under faults.

## Finds

None is a loss or a wrong answer.

| what a user saw | outcome |
| --- | --- |
| Beside a broken path between two peers, some ranges saved no write for as long as it lasted. It is new since 0.6.0, and needs a network that repairs have mixed | [Fixed](bugs/a-go-between-without-a-seat.md) |
| Another network's folder with a damaged `membership.json` never exited. The check was right | [Fixed](bugs/a-foreign-folder-stays-cut-off.md), but for closed networks and invites that run out |
| A peer that starts on an empty folder during a cut becomes a client, and a holder again after it. Both times it drops the requests that it is answering, and their clients get no `busy` | Open. It showed in 3 of our runs. `check stale` excuses half a second from the log's line, which covers all 58 cases of the worst run |
| The OpenAPI file of 0.6.0 forbids further fields in answers, so a client that validates by it rejects most answers of 0.7.0 | The changelog now says so |

**A mistake of the check.** After one refusal its read-back had every peer audit that image. Among 520 peers on four cores that was an overload, whose refusals began more rounds. It now asks 128 at most.

**A mistake of ours.** We ran four checks and a suite of tests on four cores, beside other jobs that we took to have a low priority. With `sched_autogroup_enabled`, `nice` counts only within a session, and `cluster up` gives each peer its own.
The median `GET` took about 200 ms, where it takes 3. Three runs then missed a wait of 120 s. They are listed below as failed, and their seeds were not run again.

## Runs

"Kept" means every check. All ran on one computer, with their folders in memory.

| commit | command, after `tests/promises/check` | result |
| --- | --- | --- |
| d6004161 | `stale --peers 7 --seed 7001 --rate 20` | kept |
| d6004161 | `stale --peers 5 --seed 7002 --rate 20`, the three new faults | kept |
| d6004161 | `stale --peers 520 --machines 65 --seed 7003 --rate 15` | **Failed** the read-back for 43 images, by the check's mistake above. No loss or wrong answer in 92,475 answers |
| b0181a01 | `run --peers 5 --partitions --disks --wide --seed 7101`, `stale --peers 6 --seed 7103`, `stale --peers 9 --seed 7104` | **Failed** while starved, after 6 to 7 minutes: twice publishes did not return, and once a holder stayed suspended. No loss or wrong answer until then |
| b0181a01 | `run --peers 12 --machines 6 --partitions --disks --seed 7102 --rate 15`, every fault | **Failed** in `broken_paths`, its last. Every image was read back. We stopped it during the final removals. No loss or wrong answer in 183,224 answers |
| b0181a01 | `stale --peers 7 --seed 7105 --split-at 600`, six rounds of `stale_majority` and `medley` | **Failed** by the dropped requests alone |
| b0181a01 | `run --peers 5 --partitions --wide --seed 7106 --rate 6`, ten of the wide faults | kept |
| 61d2d9d2 | `stale --peers 520 --machines 65 --seed 9011 --rate 8` | kept, in 73,569 answers |
| 61d2d9d2 | `run --peers 104 --machines 13 --partitions --seed 9016 --rate 6`: a stuttering machine, a lossy line, broken paths, a partition and a lost machine | kept, in 24,534 |
| 61d2d9d2 | `run --peers 12 --machines 6 --partitions --disks --seed 9013 --rate 8`, ten faults | kept, in 12,012 |
| 61d2d9d2 | `stale --peers 7 --seed 9012 --rate 12` | kept, in 26,418 |
| 61d2d9d2 | `stale --peers 5 --seed 9015 --rate 10 --split-at 600`, two rounds of `stale_majority` and `medley` | kept, in 11,760 |
| 61d2d9d2 | `run --peers 3 --partitions --disks --wide --seed 9014 --rate 8`, ten faults with `foreign_folder` | kept, in 9,397 |

The runs on 520 and 5 peers had two and four changes between holder and client, whose dropped requests are excused. The load was light throughout, at 6 to 20 stories a second, so none of this shows behaviour in an overload.
**None ran on ca5751c9,** which then changed when a lagging holder stays out and how long its lease is, nor with the last compiler profile. We only read that change. `check long` did not run whole.

### Upgrades

`bench/upgrade.py` on seven real peers of the earlier releases, with pauses of up to 100 s. Each run also restores a backup of the old version, and syncs and searches with its commands.

| from | level | to d6004161 | to 4b793131 | to 61d2d9d2 |
| --- | --- | --- | --- | --- |
| ad6085a2 | 2 | both ways | both ways | both ways |
| f5658c8b, then ad6085a2 | 1 | both ways | both ways | both ways |
| f5658c8b | 1 | all at once | | |

"Both ways" is all at once, and one by one in a random order. In each of these 13 runs all 50 to 71 pictures were whole, and none of the 2 to 8 removed ones came back.

That script uses today's Python client and three of the old commands. So we also ran 189 of the tests of 0.6.0, with its own client, against new peers: those of HTTP, Python, syncs, collections, copies and members.
At 61d2d9d2, once its OpenAPI file allowed further fields, 183 passed with the old commands and 182 with the new.

| tests that fail | why |
| --- | --- |
| 3 | They compare whole listings, which have gained `published_at` |
| 2 | They compare the OpenAPI file and its parameters, which have grown |
| 1, with the old commands | It compares the command's version with the peer's |
| 2, with the new commands | `--replace` refuses a picture that is no copy, as the changelog says |

### A fresh clone and the package

At d6004161 and at c0062ba0, which has the peers of 61d2d9d2, `make demo` found all 17 photographs in a fresh clone. The package of `make deb` was installed with `apt` over a private overlay of the system.
The README's commands then found a cropped copy on eight live peers, and so did the installed Python client. The machine had the packages and a compiler cache already. We did not run `make test` there, since `.ci/run` includes it.
