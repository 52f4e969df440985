# 1,000 real peers on one machine

`bench/many_peers.py`: 16 machine labels, 3,000 synthetic images, and each peer's share of the full-size load (85 searches and
35 publishes a second in all). Every answer was checked. One run each.

| | first run, 32 quiet cores | later version, 8 shared cores |
| --- | --- | --- |
| all ready after | 7.1 s | 7.8 s |
| an idle peer's second: wake-ups, datagrams, CPU | 20, 31, 2.2 ms | 13, 16, 1.3 ms |
| search p50, p99; all complete | 10 ms, 37 ms | 28 ms, 200 ms |
| publish p50, p99; all complete | 3.3 s, 8.9 s | 3.0 s, 7.8 s |
| a peer's second under that load: datagrams, CPU | 170, 15.7 ms | 83, 5.8 ms |
| a search at ten times the rate, idle cost included: datagrams, CPU | 191, 13 ms | 201, 12 ms |
| most private memory | 51 MiB | 8 MiB |
| busiest peer over the mean: postings, lookups in the first 8 s of searching | 3.8, 17.5 | 2.3, 20.2 |

- Gossip is one of the idle datagrams, by the simulator's count. Sixty idle peers take 8% of a core.
- Batching by peer flatters small networks: a search sends about 5 messages among 16 peers and 66 among 1,000.
- Publish p99 misses its target of 5 s, and not for want of CPU. Holders gather writes for up to 500 ms at this size, and a publish
  waits for several such steps in a row.
- The balance of lookups was measured before any word had split for traffic, so it shows the skew of the load and not where it settles.
