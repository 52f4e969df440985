# What the fixes of level 2 cost

Stamps for each text, receipts for tombstones, remembered tries and the HTTP server's shares are on the path of every publish or request. They were timed only together.
These are three runs each of 0.5.0 and `2f44bf57`, in turn, on 32 quiet cores.

| | 0.5.0 | `2f44bf57` |
| --- | --- | --- |
| `bench/many_peers.py` with 1,440 peers: search p99, ms | 9.8, 11.5, 14.9 | 37.3, 27.3, 25.5 |
| publish p99, s | 1.71, 1.74, 1.71 | 1.76, 1.71, 1.73 |
| a peer's CPU, ms a second | 4.06, 4.36, 4.88 | 9.33, 8.84, 8.78 |
| `bench/regions.py`: search p99, ms | 153, 153, 151 | 213, 213, 213 |
| hard recall | 0.976, 0.984, 0.984 | 0.985, 0.969, 0.987 |

[Confirming searches again](confirming-again.md) had already given 26 to 45 ms, 8.9 ms a second and 213 to 225 ms. So these runs show no further cost. They have no sync, no guest and no proxy, whose paths gained requests.

## Again at `bd523595`

One later fix adds a comparison to every publish, so the same two benchmarks ran again, three times each in turn with 0.5.0. The machine's host was busy from the second pair on.

| | 0.5.0 | `bd523595` |
| --- | --- | --- |
| seconds that its processors waited for the host | 2, 70, 71 | 18, 337, 233 |
| 1,440 peers: search p99, ms | 11.3, 33.9, 16.9 | 39.8, **181.4, 142.9** |
| searches complete, % | 100, 100, 100 | 100, 99.92, 99.95 |
| publishes saved, % | 100, 100, 100 | 100, **91.3, 96.2** |
| publish p99, s | 1.67, 1.76, 1.73 | 1.69, 2.44, 2.29 |
| a peer's second: CPU, ms | 4.4, 4.9, 4.9 | 9.8, 13.1, 11.5 |
| a peer's datagrams a second | 47, 47, 48 | 100, 106, 108 |
| three regions: search p99, ms | 153, 153, 153 | 213, 225, 225 |

The first run is close to the earlier ones. The two bad ones fit [peers that are short of processors](bugs/crowded-peers-save-few-publishes.md).
No run compared this build with the one before, so these figures cannot show what the last fixes cost alone.
