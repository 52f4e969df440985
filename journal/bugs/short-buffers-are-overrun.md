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
| only while most searches are late too, and up to 100 ms | 5, 16, 5 |
| the same, with records on hearings, so that they all come at once | 2, 0.5 |
| and a message of several datagrams is finished, though its call is hedged and not resent | 2, 2 |
| and losses raise the strain by the searches' lateness | 11, 23, 4 |
| the same as a queue, which also stretches the wait before a hedge (**kept**) | 24, 28, 31 |
| the same, twice as strongly | 9, 39, 53 |
| the kept one, with grades and one request for a missing end after each progress | 17% of the peak on seed 1, where it had 68% |

That last fall was not traced. A run has 30 to 100 epochs, and small changes elsewhere move a seed's figure threefold.

**Cause.** A reply leaves as one burst, and those of several holders together are longer than the buffer, so their ends are lost. Only an end draws a receipt.
So the asker hedged, and fetched each whole reply again. Asking for the missing end took the usual load from 75% of searches complete to 100%, its reads from 5,000 datagrams a second to 1,500, and the peak from 27 to between 36 and 59.
The door was blind besides, since 40 ms of queue pass for distance. It now sheds, but only about half of the admitted searches complete, because it learns of them 2 s late. Nothing paces the bursts.

**Test.** `TwelvePeers.ThreeTimesWhatLinesWithShortBuffersCarry` is an expected failure.
