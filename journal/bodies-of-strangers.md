# What an ordinary search sends besides its lookups

**Problem.** A record's body takes 15 datagrams, as many as asking seven teams. Once [the needless rolls](bugs/ordinary-searches-call-the-roll.md) were gone, a search still read 2.2 bodies, and only 0.7 were of copies.

We traced each read of about 400 searches under the mix of `mosaic load`, on six real peers. Each row changes the last, and the figures are means for one search.

| | probes that send a body | other strangers' bodies |
| --- | --- | --- |
| 1,080 images, with the words of 360 peers | 0.94 | 0.64 |
| a sample's codes must be within 360, and not half of the background | 0.51 | 0.60 |
| 4,320 images and 1,440 peers' words. A probe skips its sample by the weight of its hits, and a texture is looked up once | 0.07 | 0.77 |

**The sample** let 41% of strangers pass, and now 2 to 10%. Half of the background is about 500, but a match beyond 360 weighs under 0.08, which makes no copy unless nearly all descriptors have one.
Five hits also used to spare a probe its sample, however faint they were, and in a small collection strangers recur that often.

**Textures made the tail.** With the words of 60,000 peers and 10,000 images, the slowest searches were for pictures with a repeated texture. Up to 8% of their lookups were of it, and gave each other image with that texture five votes.
Those searches read 15 records, widened a dozen lookups, and 0.8% of all called a roll. A code is now not looked up within 120 of a likelier one, where it was 40. By `density_bench` at 400 million, for heavy edits:

| | recall@1: synthetic, bare photographs, pictures | searches that would call a roll, by its first rule, % |
| --- | --- | --- |
| 40 | .912, .981, .987 | 0.1, 0.5, 1.1 |
| **120** | .912, .980, .987 | 0, 0, 0.06 |
| 200 | .912, .979, .987 | 0, 0, 0 |

**What remains** at full size, before that last change: 256 datagrams for lookups, 28 for weak candidates that prove strangers, 11 for the copy, and 6 for probes and the query's own record.
Weak candidates [pay for themselves](fewer-teams.md) about as well as further teams do. A sample cannot dismiss them: such a copy may have five true matches, and a datagram holds 14 codes of 300.

## Another try at 110 teams

An answer fills a tenth of its datagram, so further hits are free. We hoped that originals lay just behind the first four, and would recur there. [They do not](experiments/more_hits.diff). For 5,000 synthetic heavy edits:

| | true hits, at 400 million | recall@1 there | among 120,000 |
| --- | --- | --- | --- |
| 128 teams | 4.70 | .912 | .955 |
| 110 | 4.23 | .900 | .950 |
| 110, and the last hit counts towards recurring | 4.23 | .900 | .950 |
| 110, and twelve hits, which all do | 4.34 | .899 | .950 |
| the same, with a vote of 1 for recurring, not 0.3 | 4.34 | .899 | .952 |

Photographs lose at most 0.1 points with 18 teams fewer, but synthetic images 1.2. So 128 stays. An original that is not among the first four is mostly not in the scanned cells at all, or not in the word.

## Where the CPU goes

400 peers on four cores, with the words of 1,440, answered 60 searches a second. Each took 20 ms and 209 datagrams, the idle cost included. By `perf`, in percent:

| kernel | `dht` | `storage` | `transport`, the event loop and Asio | allocation | encryption | reading the clock | `search`, `vision` and `index` | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27 | 15 | 13 | 13 | 4 | 4 | 3 | 8 | 13 |

Beside the kernel's switch of tasks, no function has 3%. Planning, votes and verdicts are within the 8%, so we changed nothing in them. The rest mostly follows the number of messages.
