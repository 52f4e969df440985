# Trying to break the juries, quick suspensions and clearings

Records were to rest on [hearings](juries.md) only if someone who had not written that failed to break it on real peers. A model that had written none of the three read their code, and then attacked it from outside.
**It found no wrong answer,** but for the known ones after a `recover`.

## Thaws

[`thaws.py`](experiments/thaws.py) freezes up to half of the peers with their clocks, and three client-only peers with them. The others remove and publish, and a repeated removal that gets 404 counts as acknowledged.
The frozen then thaw, cut off from nearly all others, so their leases are whole by their own clocks. The clients reach everybody, but their routes are old. For 2.5 s both search, search by id and `GET` what has changed.

Between the freeze and the writes comes one of these: nothing, 28 s, a crash or a clean stop of all the others, a rolling restart, two old or empty disks, a second freeze, three newcomers, or 15% loss.

| program | peers | rounds | of them with acknowledged writes | answers other than `busy` | wrong |
| --- | --- | --- | --- | --- | --- |
| records on hearings | 5 to 100 | 120 | 110 | 54,836 | 0 |
| and quick suspensions, learned regions and clearings | 5 to 16 | 35 | 26 | 12,174 | 0 |

| control | rounds with a wrong answer |
| --- | --- |
| the asker accepts every end | 5 of 6 |
| the asker clears every holder | 4 of 4 |
| writes do not wait for the fence | 1 of 4 |

**After a `recover`** beside 6 frozen peers of 12, all four runs gave old answers on the thawed side, to `GET` too. Every removed image that was shown lay in an overruled range, whose own voters confirm it.
By reading, a range that kept its quorum can do the same if all three juries of the asker's panel were overruled alive. No run showed that.

## Short stalls

The same file's second test cuts off or freezes one or two holders for 0.7 to 4 s, under steady writes that are each read at once. It also restarts voters, and makes the time leap.
Five runs on 8 to 100 peers had 4,026 writes, and no wrong answer.

**That says little about old answers.** The second and third controls pass this test too, since the askers' routes follow within a second. We had expected it to be the sharper one.
It does show that stand-ins keep writes. Nine times, two holders of a range were stalled and the other two then lost their disks, and every acknowledged write was found afterwards.

## The promise check, with new seeds

| program | network and faults | seed | result |
| --- | --- | --- | --- |
| records on hearings | `regions`, 24 peers | 910001 | kept |
| the same | 12 peers, wide: pauses, old, empty and damaged folders, a crash of all, overload, partitions | 910002 | kept |
| and packed codes, learned regions | 7 peers: damaged files, a full disk, a power cut | 910003 | kept |
| and quick suspensions, clearings | 9 peers, wide: pauses, stutters, deaths of holders, broken paths, a restore | 910004 | kept |
| the same | 7 peers: overload, congestion, full and slow disks, damage, power cuts everywhere | 910005 | kept |

A first run of 910002 reported a peer that had exited. The kernel had sent it SIGHUP, since it was paused when our shell ended. Start a background run with `setsid`.

Searches now ask 6 descriptors for certain, where they asked 16. So we also changed one descriptor of each of 4,800 images, in four ways. They had 3 to 300 descriptors, among about 4,000 words. All 19,200 copies returned their image first.

## What reading found

No hole, and one trap. A serving run that became `filling` under the same incarnation would get no fence when it is dropped next.
`Plan` readmits any member that differs from its own reply, so `PeerInfo::operator==` must compare nothing that can change within a run.

## Not tried

Power cuts while a stand-in has the third copy, distances between real peers that learn their regions, and more than 100 peers. The only floods were the check's own, of 300 requests at one peer.
