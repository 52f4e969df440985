# Peers that missed the first stewards

## The problem

[Among 60,160 peers](where-the-time-goes.md), 1,500 used 17 times the median's CPU in every spell, which was a third of all. The machine with most of them had logged
"follows stewards, and this one has none" 180 times.

A peer takes its first stewards only from a contact of its invite, or from most of the peers that it knows. At a founding, a contact may have none yet when the peer asks it.
In a small network the peer soon meets it again, or meets a majority. In a large one it talks to a few dozen peers, and does neither. Then:

- nearly every reply started a comparison of orders, in the lobby, whose datagrams were in no metric;
- each comparison copied the whole directory, to count the majority;
- **the peer obeyed no order.** We first inferred that from the code. In the simulator, a block reached 156 of 240 peers.

## Options

| option | verdict |
| --- | --- |
| ask the contacts again | Mends the founding: 187 of 960 real peers lacked stewards before, and none after. But a peer whose contacts have died stays deaf for good. |
| believe any peer of the directory | No. Anyone with the standing invite can sign a first order, so a newcomer could take the network. |
| ask all 64 remembered peers at once | Not built. Four peers in five are in doubt during a founding, and each round would cost a peer four seconds of what [these machines bear](where-the-time-goes.md#the-limit). |
| **ask those whose word counts** | Chosen. Whoever is shown stewards that it cannot yet believe asks its contacts, and eight remembered peers that have not vouched. The pause doubles from 1 s to 30 s. |

Who is believed has not changed. The directory is now copied only when there are enough vouchers for a majority of it.

## Results

One run each. The real peers stood for 24 machines, which were started in reverse order ([the script](experiments/late_founder.py)).

| | before | after |
| --- | --- | --- |
| of 600 real peers, without stewards 30 s after all were ready | 118 | 0 |
| their mean CPU then, ms a second | 0.80 | 0.59 |
| of 240 simulated peers with a late founder: have stewards; obey the next order | 152; 156 | 240; 240 |
| of 240 whose stewards were named later, one with dead contacts: obey the next order | 100 | 240 |

The last row was a surprise. We wrote that test for the one peer, and found that naming stewards in a running network of this size had left most peers without them.

Most peers still log the warning once during such a founding, a second before it stops being true.
