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
