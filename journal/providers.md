# A provider is a region

## The problem

Volunteers give no labels, and a few providers have most of them. With a quarter of 120 peers at one, 9 to 18 of 256 ranges had four of their seven members there, and its outage stopped every publish.
[Areas](learned-regions.md) do not see that, since a provider's peers are no nearer to each other than to the rest.

## Where the provider comes from

The chance that two random addresses of one provider share a prefix, by Debian's database of October 2022:

| provider | /16 blocks that it is in | the same /16 | the same /8 |
| --- | --- | --- | --- |
| Hetzner | 78 | 2.7% | 4.3% |
| OVH | 101 | 1.5% | 8.7% |
| DigitalOcean | 70 | 2.1% | 4.4% |
| Amazon | 1,326 | 0.1% | 10% |
| Comcast | 1,162 | 0.1% | 11% |

So prefixes are useless, and it is the autonomous system, from `libloc`. Each holder looks up its own address once at its start, so peers with different databases never disagree about anybody.
The library is shared, and brings `libcrypto`. It is therefore loaded only by a holder on a public address, where 0.4 MB of private memory stay behind. The package grows by a dependency of 55 MB.

## Where it goes

| option | |
| --- | --- |
| A fifth hazard, with a field of its own | It would keep a labelled peer's provider, and could allow two copies. But it costs 4 bytes in every fact, route and row, and one more rank in each choice of members. Ruled out by argument |
| Default `--region` to it | A large label is an area whatever the round trips say, and Amazon is on every continent |
| **The region, but never an area** | Chosen. Placement and the formats are unchanged. The area finder goes by the label alone |

## Figures

120 real peers in network namespaces, a quarter at each of four providers, one run each. The provider with most majorities fails, and the load begins 30 s later.

| | before | now |
| --- | --- | --- |
| ranges with four members at each provider | 18, 9, 17, 17 | 0, 0, 0, 0 |
| publishes saved | 0 of 34 | 35 of 35 |
| complete searches | 96% of 216 | 196 of 196 |
| their p50 and p99 | 204 and 1,726 ms | 79 and 371 ms |

In the simulator, 125 peers on five continents after three deaths and eight joins. The largest provider is in every place, two more have 15% each, and the other peers all differ.

| the largest has | | ranges with four votes there | with three copies | peers that hold | most ranges at one | epochs in 12 minutes |
| --- | --- | --- | --- | --- | --- | --- |
| a quarter | before | 9 | 15 | 115 | 17 | 510 |
| | now, two seeds | 0 | 0 | 116, 112 | 15, 16 | 577, 543 |
| half | before | 78 | 75 | 115 | 17 | 510 |
| | now, two seeds | 0 | 0 | 91, 92 | 16, 17 | 1,458, 1,544 |

Every range kept a copy on each large continent, and no continent had a majority.

## What is left

- Regions give a provider one copy where two would do. With half of the peers at one, a fifth of all peers stay spares for that, and settling takes three times the epochs.
- With only two providers, or one that has over about three quarters of the peers, there is no choice within twice a peer's share, and its outage stops ranges.
- A label hides its peer's provider. Addresses that have changed hands since the database was made have their old provider, or none.
