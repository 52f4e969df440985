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
- **`mosaic init` wanted a home folder** for the steward's key, which the documented founding under systemd does not have. That was found by reading.
