# Founding without the last few peers

## The problem

Since [12,000 peers](two-hundred-machines.md) last ran, a peer had gained members' keys, knocks, levels, keepers of clocks and pressure. We read joining, founding and the seed's import
for anything that would stop 60,000.

One thing would have. To leave out peers that had stopped, the founder had begun to call each by name, and it needed as many answers as `--founding-peers`.
Among [1,000 machines](thousand-machines.md), fourteen had lacked some links. A peer without a path to the founder is listed by gossip, misses the call, is reported gone,
and contradicts that, so the founding never comes. One peer that failed to start had always had the same effect.

## The options

| option | why, or why not |
| --- | --- |
| Give a lower `--founding-peers` | The founding then comes at the first moment that it can, and leaves out sound peers that are a second late. Nobody learns that they need it until a founding hangs. |
| Deal ranges to the silent too, as before | A peer that has stopped would get ranges that begin with a repair. |
| **Beyond 96 peers, one in twenty may be missing** | Chosen, and the only one built. The founder calls the silent three times, and waits a minute for those that are not listed. They join as spares. |

The first 96 do not count, so a network that was meant to have teams gets them, and one of under 116 peers waits for all as before.
Both `Founding.OfALargeNetwork…` tests fail without the rule.

## What else was checked

One run each.

| check | result |
| --- | --- |
| `bench/machines` in 8 network namespaces of 13 peers, with private addresses. 65% of ARP requests were dropped, to delay first packets | Founded in 6 s. The seed of 26,102 words was everywhere in 5 s. No peer stood by, and no answer was wrong. On two cores, there were 31 suspensions, and the preload took 31 s. |
| the same with sound links, the pressure's thresholds forced to those of 60,000 peers, and the two cores 56% busy | All searches and publishes of 30 s succeeded. We had expected a bearable queue of 1.5 ms to shed publishes on so few cores. |
| `network_scale 2400` | All were ready in 5 s, with no epoch. The run was stopped before its faults. |
| training the seed for 60,000 peers | 69 s, in which every other machine would wait. Give `--seed-file`. |

Two limits come from reading alone. Gossip fills a table outside its budget only for three minutes after the table last doubled, so machines should start within that time.
And a first packet that takes between 1.5 and 3 s makes a knock count as missed. After two such rounds a newcomer stands by until a later one passes.
