# A manual that can be read through

Some or all of the code behind this entry was [left out](left-out-after-0.5.0.md).

**The problem.** At f5658c8b, `docs` had 52,000 words with the formats, and nothing told a page to read from one to look up. A founder needed five pages, and the backup was under "Monitoring".
Six pages on the internals restated the code's conditions, with their thresholds. Each fix had added a sentence, and a changed constant made a page wrong unnoticed.

**The rule.** A number stays if a user acts on it, or if a promise depends on it. The share at which a disk stops taking postings stays. The gaps between hedges live in the code alone.
Each mechanism keeps one paragraph with its reason, and the journal has the rest.

| words, by `wc -w` | before | after |
| --- | --- | --- |
| README | 974 | 663 |
| pages to read through | none set apart | 9,200, in 4 |
| all pages but the formats, the figures and the known issues | 34,000, in 25 | 24,300, in 19 |
| the changelog of 0.5.0 | 2,359 | 1,665 |

**What did not shrink.** The guarantees were planned at 1,000 words and have about 1,600. Every further cut would have dropped an exception, and so promised more than the code keeps.
The HTTP reference lost only a tenth, since programs rely on each of its conditions. The formats were left as they were.

**What following it showed.** A script gave the manual's commands to real peers on loopback, and another followed the changelog from 96fc6b6. The service, the container and routers were not tried. Five statements were wrong or incomplete:

- The `curl` example had no token at a peer that was started by hand.
- "Recover, and then restore" fails with fewer than three survivors. Peers must be added first.
- A peer whose folder is turned away was said to exit. One that may be of the real network keeps running, and says why in its health.
- A file in doubt under `--replace` is still published, beside the old listing.
- Publishing a removed file again keeps `--bring-back` from restoring its texts. The restore must come first.

A model then followed the manual as a fresh reader, and needed nothing else. It named six gaps in Operating, on keys, ports and what a backup holds, which are closed.

**Terms.** These had two meanings:

| word | in the docs it now means | the other is now |
| --- | --- | --- |
| era | a range's time between recoveries | a series of sequence numbers, also in the code |
| level | a state of the formats | pressure; a pyramid's sizes |
| client | a peer that holds nothing | a caller; the Python library |
| probe | a datagram that tests a line | the entry by which a writer asks for a version |
| recovery | what `mosaic recover` does | the settling of a simulated network |

Some keep two, because commands, messages or formats that are released use both: a range's *copy* and the verdict `copy`, a folder's *sync* and a disk's, and a ring's *key* and a publisher's.
*Note*, *manifest* and *trial* have a second meaning in the formats alone.

## The second try, for 0.7.0

The first try was left out, and the manual grew on. Without the formats, `docs` had 53,300 words in 31 pages, the README 1,900 and the changelog 12,900. Much of it could be read only by someone who knew its private words.

| what | options | chosen |
| --- | --- | --- |
| thresholds and special cases of the peers | Keep them in the manual, where each change of a constant makes a page wrong. Put them in headers, which rebuilds everything. Delete them. | They end the entry that gives their reasons, [dated by the version](README.md#the-rules-as-built). |
| options and fields | Repeat them in tables. | `--help` and the OpenAPI file are the reference. The latter gained what only the manual had said. |
| the further promises | Shorten them, or give them a page of their own. | They stay nearly word for word, below a line at which a newcomer may stop. Every cut would have dropped an exception. |
| known issues | Group them by cause. | One line each, with its remedy. Limits of the design went to the page of their subject, and missed targets to the figures. |

The README, the changelog and those pages now have under 20,000 words together. The reading time of 20 minutes is an estimate, from 3,500 words with the README. No person was timed.

**What following it showed.** A model gave the pages' commands to real peers on loopback. The service, the container and routers were not tried.

- The health names a section of the manual by its title, which the rewrite had changed.
- A manifest without a file's row makes `--delete` remove that listing, which the tutorial did not say.
- A picture that is removed and published again has lost its texts.
- Among five pictures, an unrelated one had a related score of 0.1, which the manual called nearly free of chance.

The old pages also said that this version had run as 6,000 peers at most, and spoke of a "far clock" that the juries had replaced.
