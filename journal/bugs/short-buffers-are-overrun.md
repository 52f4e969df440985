# Lines with short buffers are overrun, and stay so (open)

**Found by** a second reader of the new door's tests, a model, who missed a line that overflows before its queue is long.

**How it shows.** `mosaic-stress short_buffers_3 --peers 12` gives each peer a line of 1 MB a second that queues for 40 ms at most. The usual load takes a third of that, and already loses requests.
Holders are suspended for their losses, and their returns fill the lines further. Service is not back 35 s after a flood.

| | served a second in the flood, by seed |
| --- | --- |
| 0.6.0 | 32, 13 |
| the new door, by ages alone | 1.7, 1.7 |
| and a queue counts tenfold while over 15% of the calls lose a datagram | 17, 17, 14 |
| the same, after later changes to suspensions and the ebb | 5, 15, 7 |
| only while most searches are late too, and up to 100 ms (kept) | 5, 16, 5 |

A run has over a hundred epochs, and small changes elsewhere move a seed's figure threefold. So the weight beats ages alone, but nothing tells its two forms apart. The second cannot shut the door on lines that merely lose datagrams.
**This row is worse than in 0.6.0.**

**Likely cause.** A search and a large reply each leave as one burst, which is longer than the buffer. Nothing paces them. This was not traced.

**Test.** `TwelvePeers.ThreeTimesWhatLinesWithShortBuffersCarry` is an expected failure.
