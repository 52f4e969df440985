# One new level, and no older one

**The problem.** Reads, writes and the control plane all needed new formats at once. [Levels](rolling-upgrades.md) would have kept each old path beside its replacement for a whole release,
in code that was already too large. So 0.7.0 works beside no earlier peer, and its upgrade step is to stop all. Operators will not all do that, and no order of theirs may lose data.

## The trap

A design review by a model raised the release's lowest level in a simulation. Five peers ran at level 1, stopped, and started again speaking levels 2 and 3. After three hours none was ready. With levels 1 and 2, all were.
A folder at level 1 has no note of its level, only a peer that speaks a level can open the next, and a network of 0.6.0 may still be at level 1.

## Options

They were weighed by argument.

| question | option | verdict |
| --- | --- | --- |
| keeping old peers out | only raise the level | The level is in the frame, so the frame could never change. Lobby calls and knocks pass no check of levels |
| | **a new wire version** | Chosen. The version is part of every key, so nothing is misread. 0.5.0 and 0.6.0 already name another version by notices, and refuse to `recover` beside it |
| old folders | lift any folder to the release's lowest level | A later release that skips a level would then leave its running network, where today it waits |
| | **the first level is that of the wire version** | Chosen. No peer of a lower one can be heard, so a lower note, or none, means level 3 |
| stored data | rewrite it | Not needed. Opening level 2 never rewrote anything: it only let peers write new forms, and the old ones are still read |
| an old program on a new folder | the note of the level alone | 0.5.0 and 0.6.0 read it only after they have opened the store and erased its note of a clean stop. Earlier releases never read it |
| | **also a new format number in `membership.json`** | Chosen. A program reads that file first. The cost is the exit code 1 in place of 5, and that a folder cannot go back once the new program has started on it |

A start goes on if a full disk refuses that file, since the peer can still serve. The note of the level then remains as the guard.
That note is written with the first frame that the peer admits. Written at the start, it would have made a folder that holds only its id look as if it had been a member.

## Any order

Peers of two wire versions are the sides of a partition, which peers cross one way, each with a restart. Consensus, lineages and clean-up already have to survive that, so no new rule was added.
The one command that gives up silent peers is `recover`, and it heeds the notices.

`bench/upgrade.py` checks this with the released programs. It upgrades peers in a random order, some by SIGKILL, with pauses of up to 100 s.
After each step it publishes, edits and removes at random peers of both sides, and runs `recover` on both. At the end it checks every acknowledged write by search, catalogue and audit,
runs the old and the new commands, restores the old backup into a new network, and starts the old programs on a folder, which must stay the same byte for byte.

| from | all at once | in steps | peers | lost, back again or rebuilt |
| --- | --- | --- | --- | --- |
| 0.6.0 at level 2 | 1 run | 9 runs, two of them off loopback | 4 to 12 | nothing |
| 0.6.0 at level 1 | 1 run | 2 runs | 5 to 9 | nothing |
| 0.5.0 | 1 run | 2 runs | 3 and 7 | nothing |

The simulator's `NewWireVersion` plays the same with power cuts, on 4 to 15 peers. All of 200 seeds passed, and 8 run as tests.

**A wrong guess.** We expected the upgraded peers to take over about half way. In the first three runs, which moved one peer at a time, they saved no write until the last had followed.
The old side replaces each peer that goes, so the majorities move away from the upgraded ones: with 6 of 9 upgraded, the other 3 still saved writes. Only a group that moves together takes ranges along.
Both checks now move groups too, and in three runs the new side then saved writes while old peers ran. In no step did both sides save one, since a write needs many ranges.

**What this does not show.** The new program differed from 0.6.0 only by this change, so run the script again before a release. No run had guests, orders between the steps, or more than one computer.

## What went

The checks for level 2 with their fallbacks, the restore's refusal of merged listings, the second reading of a thumbnail, the minute after which a peer kept another lineage's orders, and the probe for wire version 4.
That is 137 lines of source, net. Without that probe, peers from before 0.5.0 just seem to be off, and `recover` does not refuse beside them.

Kept, since it reads stored data: 0.4.0's shared thumbnail, listings without stamps of parts, and records without a filing. Converting the thumbnail once would need its publisher's signature.

## A side effect

A founding no longer starts a sync of its level, which shifted every simulated run. Two tests failed by that. One showed [an open bug](bugs/searches-fail-just-after-a-mark.md). The other tried time limits in steps of a quarter, and a search's replies now fell between 1,250 and 1,562 µs. Its steps are finer now.
