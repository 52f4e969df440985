# What one holder can still do (open)

[A second word](../a-second-word.md) stops accidents and plain lies. [The manual](../../docs/broken-holders.md#what-a-holder-that-means-harm-can-still-do) lists what is left. Two of those are expected failures in `lie_tests`, and the rest follow from reading.

| bug | cause | what to try |
| --- | --- | --- |
| Any holder erases any posting | Clean-ups, searches and handovers all send tombstones, and nothing in one shows that the image was removed. | Let it carry the signed removal. Or let the word's first holder ask the record, for one read in each clean-up message. |
| A witness makes itself first holder | A member is believed about a step that keeps half of the holders. | Believe only what one has accepted, or what a second member has. That costs up to 12 datagrams for each range whose proposal was lost, and so most in an overload. Or sign votes. |
| A false retirement stays | Postings have been written under its successors by then. | An order that turns the plan into a merge of those back into the word. |
| Postings are not compared with records | Cross-checks find only what differs between holders. A first holder with bad memory can send all three the same bad entry. | Audit one posting of a random image now and then, and save it again if it is lacking. At 8 datagrams each that finds almost nothing in time, so it should follow a holder's being named. |
