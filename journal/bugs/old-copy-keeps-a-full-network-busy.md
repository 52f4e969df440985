# With all peers but two full, publishes stayed busy for a minute after removals

**Found by** a model, while it measured [the fix for lists that never split](full-network-never-splits-after-peers-join.md). Three peers of 20 MB and two of 200 MB were filled, and a third of the images were removed.
In one run of two, publishes were still `busy` 45 s later.

**Cause.** A small peer that fills up gives up its ranges, but as a witness it [keeps their copies for a minute](full-peer-never-empties.md), and gets no removals for them. In each of the six runs that we looked into, one small peer
held next to nothing and kept 15 MB or more. So it had no room to relieve the other two, of which every range needs one. All 22 runs that we then let go on recovered by themselves, the slowest after 58 s.

**Fix.** A full witness keeps its copy for only 5 s if a serving holder of the range is full too. As before, three must serve, and a copy that the history lists is never dropped.

| seconds from the removals until ten publishes were saved, the first tried after 10 s | runs | over 15 s | slowest |
| --- | --- | --- | --- |
| without the fix | 22 | 6 | 58 |
| with it | 24 | 0 | 15 |

Six to eight networks shared four cores in these runs, which makes the split lag behind the publishes.

**Wrong guesses.** We suspected that a holder which never finishes filling was blocking splits and moves, but no range had a filling holder. And 32 runs of the old test all passed, since it asked for one publish only,
and one often gets through before the split has taken the freed room.

**Rejected, by reasoning.** The short wait for every full witness. One whose disk another program fills for some seconds would then have to copy all its ranges again.

**Cost.** A network that is full throughout empties and refills its peers more often. With 4, 5 and 8 peers of 20 MB, 90 s of further publishes took 84, 122 and 98 epochs, against about 50 each. They also saved 78 to 100 images, against at most 4. Each figure is from one run.

**Tests.** `OldCopies.LeaveAFullWitnessSoonerIfAHolderIsFullToo`, which we saw fail without the fix. `test_removals_make_room_if_all_but_two_peers_are_full` now asks for ten publishes in the same 45 s, and is no longer allowed to fail.
