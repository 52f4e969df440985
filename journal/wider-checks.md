# Widening the promise check and the simulator

## The problem

Both passed at 9d7d5af, with a hundred bugs present. Their machines were even and near, nobody edited, gave up or ran `recover`, no
image had a crowd of twins, and every folder had the same past. A model added those, behind `--wide` in
[the promise check](../tests/promises/README.md#the-wide-check) and in [the simulator](simulator.md#wide-runs).

## Choices

| question | choice | why |
| --- | --- | --- |
| How to leave the old checks alone | The new stories have images of their own, and an edit changes only a text that no old story reads | The rule for what a read may see then needs one addition: an edit that overlaps a replacement may keep its listing. Seeds 1, 3 and 7, with and without `--uneven`, have the same verbose trace as before |
| How to judge a restore, which gives up acknowledged writes | The load waits from the backup to the restore, and the writes between are made off the record | To the checks those images were never published, so no excuse is needed, and showing one is a violation |
| How to judge `recover`, which may lose data | Only where no more is lost than the guarantees allow: two disks, or one machine of a `healthy` network | Then it must lose nothing, and every old check applies |
| How to get uneven machines from any network | All peers restart under one machine's name, and three distant ones join | Founding it so would put the old faults, which lose whole machines, beyond the limits |
| Ten machines without virtual machines | `check machines`, on ten namespaces with a loop device each | The kernel had no `netem`. So peers delay their own datagrams, between all machines and not only between regions. Nothing duplicates or reorders them, and no calendar is wrong |

## Each addition fails at 9d7d5af

One run each of `check run --wide --faults NAME`, with seed 1 and 10 or 15 stories a second. Up to seven networks shared three cores. The wide load runs in all of them, so `edits_are_kept` and `nearest_is_top` also
failed in most. The table names what the fault itself broke.

| addition | peers | violations at 9d7d5af |
| --- | --- | --- |
| edits beside replacements | 12 | `edits_are_kept`, 4 of 11, with no write given up |
| `distant_client`, for edits beside removals | 5 | `edits_undo_no_removal`, 21 of 71 |
| `abandoned_writes` | 5 | `removed_is_gone` 18, `saved_is_known` 12, and given-up edits that won |
| keypoints and near twins | 5 | `nearest_is_top`, 22 of 237 |
| `uneven_machines` | 12 | `healthy_means_two_machines`, 23 of 63 |
| `lose_largest_machine` | 24 | `recover` rebuilt nothing, and no peer served again. We stopped the run after five unmet waits, so it has no last line |
| `leave_beside_deaths` | 7 | the dead were never replaced, and no peer served again |
| `recover_beside_deaths` | 7 | `saved_is_known` 3, `identical_is_top` 2 |
| `foreign_folder` | 5 | `saved_is_known` 33, and the other network's images were shown |
| `lone_recover` | 5 | `saved_is_known` 87. Its absent peer was then still a newcomer, see below |
| `restore` | 5 | `removed_is_gone`, for 26 images that stayed |

**Two did not fail there.** `recover_after_restart` broke nothing of its own on 7 peers, and no edit's answer broke `edits_need_a_listing`. That check fails only on made-up records.

The simulator's sources were carried to 9d7d5af with three changes: a copy of `Spread`, a limit that drops whether the client waits, and no check that a stranger is told why, so that only harm counts.
Its seeds 1 to 12 pass without `--wide`. Each row ran them in turn until three had failed.

| `--wide` | failed seeds | on |
| --- | --- | --- |
| `edits` | 1, 2, 3 | a lost title |
| `abandoning` | 1, 2, 3 | promise 3 |
| `twins` | 1, 2, 3 | promise 2 |
| `leave` | 2, 5, 11 | recovery |
| `recover` | 2, 4, 12 | promise 1, recovery, promise 2 |
| `foreign_folder` | 1, 2, 3 | recovery, and leases that another epoch had ended |
| `lone_recover` | 1, 2, 3 | promise 2, and such a lease |
| `restore` | 1, 2, 3 | promise 3 |

## With the fixes

These shared three cores too, at 10 or 15 stories a second. `check long --wide` has not been run, nor any wide fault on over 32 peers.

| source | run | result |
| --- | --- | --- |
| 7b15b5b | nine of the ten faults, in three runs on 5 or 7 peers | **A** in `lose_largest_machine`. The other two runs kept every promise |
| 7b15b5b | `check machines`, 20 peers | every promise kept |
| 6d216a2 | nine faults on 3 peers; those, `old_folders` and `partition` on 12 with `--disks`; the tenth on 12; five on 32 | every promise kept |
| 134f4d3 | all ten, in three runs on 5 or 7 peers | every promise kept |
| 2f3c90b and the source just before | wide seeds 1 to 52 | **B** in 4, **C** in 9 |
| 6d216a2 | wide and uneven seeds 1 to 39 | three by the last mistake below. In 31 a sound peer refused a publish beside a slow machine, which looks like [this bug](bugs/lossy-large-machine-closes-a-sound-door.md) |
| 9439cb2 | 28 wide seeds, and 17 wide and uneven ones | all passed |
| 134f4d3 | wide seeds 1 to 39, and wide and uneven 1 to 21 | **D** in wide seed 33 |

| | what they found |
| --- | --- |
| A | [An empty folder that joined just after `recover` was turned away for good](bugs/empty-folder-turned-away-just-after-recover.md). Fixed |
| B | [A replacement that was retried lost an acknowledged title](bugs/retried-replacement-loses-an-edit.md). Fixed |
| C | At a peer that stops for 1,057 ms of every 1,120, a search with a limit of 2 s was still waiting at the door after 4.5 s. Each stop renews that wait, and the limit begins only after it. Seed 9 has since taken another course, which shows no fix |
| D | Four peers had gone down to three voters, which decide only together. One more death then stopped them for good, although two newcomers joined. [The guarantees](../docs/guarantees.md#what-stops-the-service) state that limit, and `leave` does not keep within it. The check was left as it is |

## Mistakes of the checks

- On loopback no edit fell between the steps of a removal, and `edits_undo_no_removal` passed at 9d7d5af in every run. `distant_client` was added for it.
- `lose_largest_machine` first waited for the copies to spread, and 9d7d5af survived it on 12 peers. It now strikes as soon as the health says `healthy`, and was shown on 24.
- The simulator's stories first had a painter of their own, whose watermark the check of lookups did not know. All 21 seeds failed on that.
- The peer of a lone `recover` was first a newcomer. In 3 of 39 uneven seeds it held nothing yet, rebuilt nothing, and was rightly not turned away. It is now a holder, in both checks.
