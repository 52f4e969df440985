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
