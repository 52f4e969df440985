# A message over 256 KiB aborted its sender

**Found by** the tester of large networks, a model. A peer that woke from 45 s of sleep aborted healthy peers, in a network that had or
once had 363 peers. [The founder's abort](founder-aborts-with-a-lone-peer.md) is the same kind, and so were four earlier ones.

**Cause.** The transport asserted that a message fits, and each sender was trusted to know that its own did. A peer that is alone on one
of up to seven machines is a member of every range. Its first heartbeat claimed 1,024 old epochs, and the reply had a configuration
of 485 bytes for each.

**Fix.** It has two halves, since a heartbeat whose reply is always dropped looks like a death.

- The transport asserts nothing. An oversized request fails at once, and an oversized reply counts as lost. Both are logged, once a minute.
- Every list that grows with the network has a bound where it is built:

| list | bound |
| --- | --- |
| newer configurations in the reply to a heartbeat, a forward, a proposal or a survey | one page, of 128 or 64 KiB. Every claim still gets its verdict |
| the reply to a roll call | pages. A leaver counts an answer only if one run gave them all |
| claims in a heartbeat, and ranges in a resignation | 4,096 in a message |
| late neighbours in a heartbeat | 2,048 |
| a write that may not be cut | 248 KiB, and it shares a round with others only if they fit together |
| a range's `history` | 64 sets. The range then takes no writes until three holders serve |
| a value in a batch that is parsed | 128 KiB, as in one that is built |

**Rejected.** Starting a full history afresh from the serving holders would keep the range writable. But they are fewer than three, so
recovery would then trust one disk that may be old.

**Cost.** A sleeper learns 128 configurations with each heartbeat. The roll call's request has changed.

**Tests.** `Delivery.Oversized…` and `tests/dht/replication/sizes_test.cpp`, which runs 366 peers. The bounds of 4,096 and 2,048 need
networks of thousands, and have no test.
With the abort put back and the bounds on pages and rounds taken out, both tests of `Delivery`, `MemberOfAThousandRanges…` and `LargestUncutWrite…` died. The other three tests of `Sizes` each failed
without its bound.
