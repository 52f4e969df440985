# Members, expulsion and blocks

**The problem.** All peers shared one secret, so one leaked invite cost the whole network, and nobody could take anything down. A fix had to keep public-key work off a search's path,
add at most 5% to its p99, fit a peer that already used 55 to 61 of its 64 MiB, and not hold up the start of 60,000 peers, 30 to a core.

## Which keys

The design gave each pair of peers a secret. Its prototype, [`pair_keys.cpp`](experiments/pair_keys.cpp), measured the first two columns' times and the table on one core of a busy AMD EPYC.

| | X25519 at each contact | a table of pair secrets | **one traffic key, replaced at each expulsion** |
| --- | --- | --- | --- |
| sealing a search's 186 datagrams with cold caches; 0.08 ms before | 7 ms | 0.11 ms | the same work as before |
| memory among 60,000 | none | 2.3 MiB | nothing that grows with the peers, but see below |
| a first start among 60,000 | | 8.3 to 8.6 s of CPU, so over 4 minutes at 30 to a core | about ten signatures |
| a peer's fact; 33 bytes before | | 236 to 270 bytes | the same as before |
| a full-size trial | | needs shortcut keys | runs the real ones |
| a modified holder poses as another | no | no | **yes** |
| an expulsion | one order spreads | one order spreads | every member also fetches a key |

The last column was built, and the table of pairs only as that prototype. Pair secrets buy one thing, and the design itself conceded that with them one modified holder could still
misdirect the whole network through routes and lineages. So holders are trusted either way. The cost of the choice is that a modified holder can hide which member it is, and must then be expelled with its invite.

**Guests** are not trusted, so they must not have the holders' key. The design had them attach cards, and holders cache 8,192 of them. Here a guest's key is derived from the holders' key and the guest's incarnation, which
the envelope has anyway, with the role in two of its bits. The 12 bytes that [format 5](datagram-format-5.md) had kept for members were not needed.

## Other choices, by argument

| question | chosen | rejected |
| --- | --- | --- |
| how orders are kept | A set, in which only changes of stewards form a chain | One hash chain, as designed. Two orders that are given at once, or across a partition, fork it for good |
| who is a member | A card signed by a sponsor, and at a closing a list in the order | A gossiped roll of all members. It adds a fact for each peer at every start, and any holder could enrol its own spare keys. A card under the old traffic key is no better, since the expelled have that key |
| listing members | Each checks in with three holders, and the asker calls all holders | Keys in the directory: 1 MB or more at every peer, and no clients |
| noticing an order | Three free bits of the frame, and silence | A gossip topic. It cannot reach a peer whose key is out of date |
| the first steward | The founder's first order, under a root key that derives from the secret | A new kind of standing invite that names the steward. Old networks need the root key anyway |
| an expulsion in an open network | It closes the network | Leaving it open. The expelled would be back under a new key within seconds |
| where blocks apply | At the coordinator | At the holders. Repairs read records by the same service, and would take a blocked image for a removed one |
| a group's data | Cut those whom every range can spare, and repeat | Cutting over an hour in the order of ids, as designed. It is slow for five peers, and blind for 6,000 |

Moderators, publishers' licences and names, signed facts, and orders for `recover` were left out.

## What went wrong

Simulated peers that ignore their expulsion found the first two.

- **Nobody was ever cut.** Ranges were judged by asking a holder that stays. When 8 of 12 peers were expelled, whole ranges had none, and all 8 were still spared after 10 minutes. Now the witnesses are asked too.
- **Leavers handed ranges to peers that were about to be cut**, which left some entries with two copies. A cut peer still answers for some seconds, and looks like a fine, empty target. Now no holder gives a seat to a peer that its key names, and handing over begins only once the cuts are chosen.
- **Guests kept ended runs in their directory.** A client repairs those by passing them on as news, and a guest's news is dropped. Now a guest takes the holders' word.
- **Blocked publishers could hide another.** If they filled an image's first answer, a search dropped the image though later pages had a listing. A model that had not written the code found that by reading.
- **Two of twelve mutations went unnoticed**, one of them the core: an old key that keeps opening. The tests had only shown that the expelled got no reply, which it could not have read anyway. The stricter test then showed that `expel` returned just before the other holders dropped the old key.
- **`mosaic init` wanted a home folder** for the steward's key, which the documented founding under systemd does not have. That was found by reading.

## How long two keys overlap

A member that lacks the new key when the others begin to seal with it loses datagrams. [`key_spread.cpp`](experiments/key_spread.cpp) times three changes of key among 1,000 simulated holders and 20 guests.
These are the seconds until the last had it.

| round trip between any two | each holder tells | last holder | last guest |
| --- | --- | --- | --- |
| 100 ms | 10 others | 1.1 to 1.4 | 1.8 to 2.1 |
| 100 ms | 32 | 0.8 to 0.9 | 1.1 to 1.7 |
| 300 ms, with 2% loss | 10 | 3.3 to 3.7 | 4.5 to 5.1 |
| 300 ms, with 2% loss | 32 | 2.7 to 3.2 | 3.4 to 4.4 |

The first guess was to tell 10, seal after 2.5 s and drop the old key after 3.5 s. On the bad network about half the holders were then late. Now it is 32, 3.6 s and 4 s, which is what the target of 5 s leaves.
Nobody can call a guest, so one that is idle notices only at its next poll, and on such a network can still be deaf for most of a second.

## Measured

`bench/many_peers.py --peers 1440` ran before and after, in turn, on a separate machine of 32 cores. In the three runs with a star, its cores waited for their host for 174 to 392 s in all.

| | before | after |
| --- | --- | --- |
| search p99, ms | 103.3\*, 12.4\*, 13.3 | 43.4\*, 13.3, 13.1 |
| a peer's CPU, ms a second | 6.51\*, 3.97\*, 4.13 | 4.34\*, 4.16, 4.23 |
| all peers ready, s | 16.9\*, 15.1\*, 12.2 | 18.0\*, 11.6, 12.3 |
| the largest peer, MiB | 6.5, 6.2, 7.4 | 6.8, 6.3, 7.5 |

The median p99 is the same, but the runs differ by more than the 5% that was allowed, so they cannot exclude a loss of that size. A datagram between holders gains only a few virtual calls.

`tests/end_to_end/test_members.py` expels one of 7 real peers, and then an invite of five, under checked load. With the earlier overlap of 3.5 s, all five had handed over and were shut out when the command returned, and 558 of 558 searches were complete.

`bench/store/whole_peer.py --seconds 30` ran once before and once after, on 3 busy cores. It had random descriptors in place of photographs, so its figures do not compare with the 55 to 61 MiB above.
Other changes lie between the two builds too. **Both exceed 64 MiB.**

| most private MiB | before | after |
| --- | --- | --- |
| bulk load | 64.1 | 66.9 |
| tidying | 74.7 | 75.0 |
| ten times its share | 71.1 | 70.6 |
| restarted | 58.2 | 63.9 |

`fuzz-members` ran 1.4 million inputs without a finding.

**Not measured.** An expulsion among 60,000 peers. By arithmetic, closing such a network makes an order of 1 MB, which takes 2 MB at every peer and will not spread within the overlap.
The peer that drafts an expulsion holds 5 to 10 MB of sightings for a moment.
