# What one holder can still do (open)

[A second word](../a-second-word.md) stops accidents and plain lies. [The last section](#what-a-holder-that-means-harm-can-still-do) lists what is left. Two of those are expected failures in `lie_tests`, and the rest follow from reading.

| bug | cause | what to try |
| --- | --- | --- |
| Any holder erases any posting | Clean-ups, searches and handovers all send tombstones, and nothing in one shows that the image was removed. | Let it carry the signed removal. Or let the word's first holder ask the record, for one read in each clean-up message. |
| A witness makes itself first holder | A member is believed about a step that keeps half of the holders. | Believe only what one has accepted, or what a second member has. That costs up to 12 datagrams for each range whose proposal was lost, and so most in an overload. Or sign votes. |
| A false retirement stays | Postings have been written under its successors by then. | An order that turns the plan into a merge of those back into the word. |
| Postings are not compared with records | Cross-checks find only what differs between holders. A first holder with bad memory can send all three the same bad entry. | Audit one posting of a random image now and then, and save it again if it is lacking. At 8 datagrams each that finds almost nothing in time, so it should follow a holder's being named. |

## What a holder that means harm can still do

Routes and configurations are not signed, and all holders share one key.

| it can | by |
| --- | --- |
| **have any of the above believed,** and make any peer exit | posing as a second peer, or with an accomplice |
| erase or forge any posting, and any part of a record but a signed listing. A fence hides listings too | ordinary writes |
| erase or forge a signed listing | having a member relay its forward |
| take a range in which it has a seat, and end the other copies | a few ordinary steps without votes |
| take any other range, at least among strangers to it | a false route and then a configuration, or acting as `mosaic recover` does |
| keep searches `partial` and writes `busy` while it runs | ordinary routes, claims that peers are gone, or leaps of the shared time |
| split, stripe or merge any word for good | proposing a plan. In a range that `recover` has rebuilt, its word for a retirement is enough |
| use up a peer's stamps, or the shared time | a million small steps, or 29,000 large ones |
| mislead a peer that hears nobody else, such as a newcomer that it sponsors | anything |
| age every copy once, so that a holder which is away just then fills its copy afresh | a false reading of the network's clock while an epoch is planned |
| make honest peers seem slow, far or wrong | its grades, its answers about regions, and its own health |

`build/bin/lie_tests` has a simulated holder tell each lie, and flip random bits in what it sends.
