# Complete answers lacked a rejoining peer's writes (fixed)

**Found by** the promise check: for 7 to 21 s after `--rejoin`, searches were complete and reads said 404, though the peer had joined and had the records on its disk.

**Cause.** Only traces sent notices, and a rejoining peer has none. Reads of records ignored notices. And a notice could not have warned searches, since an owed record's postings belong to any words.
The last two also held for an overruled copy.

| option | why not |
| --- | --- |
| Send notices for the whole ring | Two messages a second to every peer |
| One gossiped flag that makes everything `partial` or `busy` | One laptop would stop all reads of records and all writes by name, in a network of any size |
| Withhold the awaited records from searches too | A small network's searches would return nothing meanwhile |
| Gossip a beat that lapses | It ends late, and news that queues makes it lapse early |
| **A flag for searches, and notices for the ranges that the peer held** | Chosen. [The format](../../docs/formats/hand-in.md) has both |

The flag is in the peer's own row, so whoever lists the peer knows of it. The peer's own answers wait from its start, before any notice has arrived.

**A wrong guess.** The first version had others probe a flagged peer, in case it died before anybody relied on it. Its mutation went unnoticed, because the gossip's random calls find such a peer anyway.
In a large network that can take some minutes.

**What it costs.** One peer's hand-in marks all searches of the network as `partial`, though they return what they otherwise would. It absorbs 16 records at a time, so a full-size peer's 100,000 may take an hour. That was not measured.
A folder from when the network was small has wide ranges, and tells all their present holders.

**What nobody can know.** Answers are complete and may lack the writes until the news has reached the peer asked, while the owing peer is down, and while their record lies at a peer that has yet to return.

**Tests.** `ShutOutSurvivor.LeavesNoCompleteAnswerWithoutItsWritesOnceItIsListed` and `StalledRejoin.*`, with `tests/mutations/hand_in_answers.toml`.

## A peer without room

An overruled peer that could not set its copy aside used to lower its flag, so that a full disk would not make all searches `partial` for long. But the peer runs and knows what it owes, so those answers were complete and wrong.
It now keeps the flag, and the health names it. Making room or stopping it ends that. `LateRecovery.LeavesACopyInPlaceUntilThereIsRoomToSetItAside` checks it.

## Why the rest stays

`recover` is the operator's word that the silent peers are gone, and its purpose is to answer without them. To the recovering side, a run in which they are dead and one in which they are cut off, paused or down look the same.
So whatever it does in the first, it does in the second:

| what stays | what a fix would take |
| --- | --- |
| Answers are complete until the news of a hand-in arrives | No answer after any `recover` could ever be complete. |
| The same while the peer that owes it is down again | That is the state before it returned. Keeping its flag would make all searches `partial` until an operator gave up the same disk a second time, for which there is no command. |
| A survivor that is silent for over 12 s counts as dead | Any finite wait has this case. The command names the address, and `--rejoin` brings in all that it holds. |
| Overruled holders acknowledge publishes until they hear of it | They have a quorum, and cannot tell a `recover` beyond a partition from none. Asking all peers before each write would let any one dead peer stop all writes. Such a publish has the usual copies, and is lost only with all of them. |

**Expected to fail.** `ForcedRecovery.LeavesNoOverruledHoldersToAcknowledgeWhatOthersCannotRead`, `StalledRejoin.KeepsSearchesPartialWhileItsPeerIsDown` and `ThatBringsNothingNewHoldsUpNoRequest`.
