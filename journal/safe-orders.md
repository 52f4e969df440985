# Making orders safe to give

The options below were weighed by reading. Only the chosen ones were built.

## Who names the first steward

| option | verdict |
| --- | --- |
| only the founder's peer takes the first order | Not enough. `mosaic init --invite` makes a founder's folder of any standing invite, so the peers that hear the order must judge it too |
| every operator names the key | Safe, but each client and volunteer that does nothing is locked out at the first closing. It stays as `--first-steward`, for a network whose founder is gone |
| a peer believes those that its invite names | Chosen. They were there before it, so the chain leads to the founder, and nobody has to act |
| a peer believes most peers | Chosen too, since an invite's peers leave. It also serves a peer that has lost its file `orders` |

That last rule lets whoever runs most peers name the stewards. Before the first order, all that a member can show is the standing invite, so nothing tells five of one owner's peers from five operators.
A veto by a contact that still answers was weighed. It would keep a founder that has lost its file `orders` from its blocks, and peers whose contacts have left would believe the majority and pass that on.

## How a peer knows that its view is whole

A majority of the listed peers proves nothing, since a peer that is cut off lists the others as gone. A lease does, so a holder with one vouches for each range, by the request for seats that version 0.5.0 already answers.

The plain rule would let a group that holds a whole range hold up its own expulsion, by not telling its seats. So a range is excused if all its holders answer the roll and withhold their seats. They then count as no copy, and are spared.

Consent is a signed field, `drops_unknown`, and not a part of `--now`. Losing the data of the expelled and losing members that nobody named are different decisions.

## Orders and lineages

| option | verdict |
| --- | --- |
| keep orders in the DHT | A peer needs them to get the key, and the key to read any range |
| sign the lineage into each order | Orders must outlast `recover` |
| a holder refuses another root only while it has a lease | A spare or restarting holder would take the order, and pass it on under the right root |
| a holder always refuses another root | Chosen. `--rejoin` then has to give up its own key, or the other side could not even turn it away |

## Acknowledging

Three disks, as for a publish. "A smaller network" is counted by the routes, which go on naming holders that the directory lists as gone.

## The rules in 0.7.0

### Expelling

`mosaic members` lists each member's id, state, role, invite and key, also for clients and peers that are off.

| command | shuts out |
| --- | --- |
| `mosaic expel ID…` | these members, by id or key. Their invites admit nobody else |
| `mosaic expel --invite ID` | all who came by that invite, or might have |

The command takes about 4 s. By then every peer that it could reach ignores the expelled, and the others follow as they return. An expelled peer exits with the code 6 and the `--reason`, and so does every later start on its folder.
What it published stays, unless you block it. The members that an expelled sponsor invited stay too.

**No data is lost.** A holder is shut out only while each of its ranges keeps three serving copies and a clear majority of its votes. In a healthy network that always holds for one peer, and for some of a group.
The others are `handing over`, and the command names them. They are shut out as soon as they have handed over, or one after another as repairs allow if they refuse to. Until then they remain holders.
So does one that is handing in records. Expulsions at several peers take turns. `--now` spares none, whatever is lost.

**Nobody else is shut out.** The peer asks all holders when it drafts an expulsion or a closing, and again when it takes it. An order **ends an invite** if it closes the network or expels a sponsor,
and must then list that invite's members to keep them.

| if | the answer is | unless you give |
| --- | --- | --- |
| a key or an invite is unknown, or fewer than three holders would be left | a refusal | `--now` |
| a range does not answer, or one of its holders is unknown | `busy` | `--now`, and `--drop-unknown` if the order ends an invite |
| no other holder answers | `busy` | both |
| it ends an invite, and three holders are silent that were neighbours on the ring, who alone may know a member | `busy` | `--drop-unknown` |
| it expels a client that may publish, while records are being handed in | `busy` | `--now` |
| it would shut out a member that has joined since the draft | "draft it again" | |

### How it works

An order is acknowledged once three holders have synced it, or all of a smaller network. Until then the answer is `busy`, and says if the order is in force at the asked peer, from where it spreads.
Only a peer's own order to be a sponsor needs no others, so that a network that lacks holders can invite some.

Holders share one **traffic key**. A guest has a key that derives from it and from the guest's run, so a holder needs no table and no handshake for either.

An expulsion replaces the traffic key. The holder that takes the order draws a new one, and each member fetches it from any holder that has it, by showing its **card**: its public key, signed by its sponsor.
The new key seals from 3.6 s after it was drawn, and the old one opens nothing after 4 s. If two sides of a partition each expel someone, they draw a third key when they meet.

Every reply carries a few bits of a digest of its sender's orders and key. A peer that sees other bits, or gets no reply, fetches what it lacks. A peer that others answer, after its start or 8 s of silence,
neither shows nor publishes a listing until it has compared orders with one of them.

Orders and keys do not pass between the sides of a [recovery](../docs/recovery.md#when-lost-peers-return). If their keys differ, a holder of the other side says so in its log, and keeps running.
With `--rejoin` it brings its side's orders along, but for those that would end an invite or expel a holder, a change of stewards, and those of stewards whom the network does not have.
Its log names these, and the stewards can give them again.

[Security](../docs/security.md) says what a modified peer can still do, and [the format](../docs/formats/members.md) has the bytes.
