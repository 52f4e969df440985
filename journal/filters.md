# Filters, and a site of one's own

**Problem.** A museum could not search only its own collection. For one of its pictures, the first listing on its website was a stranger's "Stock photo".
The manual's page kept 137 of 200 photographed covers, nginx refused a phone's photograph, and 30 of 60 quick searches from one Wi-Fi were refused.
And `mosaic copies --others --new` took 245 s for 6,005 unchanged listings, and always said "partial".

The pictures are those of [related pictures](related-pictures.md#data): 1,005, and 5,000 more photographs. Four peers and the client shared two cores of a busy machine.

## Where a filter applies

| option | |
| --- | --- |
| in the client, after `k` | Our picture is not among the first 200 behind 300 copies. |
| in the lookups | A posting belongs to an image, which many may list. Each listing, edit and removal would rewrite 300 postings. |
| the asked peer keeps a publisher's ids | It is stale after a write elsewhere, and does nothing for words, rights and dates. |
| the asked peer reads each record | That was `exclude_publisher`. It moves 19 KB for each copy that it leaves out, and a crowded image's answer may lack the listing that passes. |
| **the record's holder too** | Chosen. The filter travels with the read, and an unfiltered read has no further byte. |

The holder keeps one failing listing in its answer, so the asker still tells a left-out image from a removed one, and no new kind of answer was needed.

## What a left-out image means

A search reads on behind images that it may not show, since they may hide a copy. It stops when it meets live strangers. But a left-out image was never compared, so under a narrow filter no stranger ever appeared.
Each of a club's own pictures, which were all its chance candidates, counted as a copy. That was the whole cost of the alerts, and their "partial".

Our first plan, to leave out every such body at the holder, would have kept that fault. Now left-out images are compared like any other, until four have matched. Only then does the search **sieve**: it asks for bodies only where a listing passes.

| `mosaic copies`, 6,005 listings | 0.6.0, one run | now |
| --- | --- | --- |
| `--others --new` | 309 s, and 32 images partial | 23, 16 and 14 s, and no output |
| `--mine`, which leaves nothing out | 14 s | 13 s |

It reported 20 of 20 planted crops, and was then silent. So nothing needs to remember what has changed, which we had expected to build.
One picture with 300 copies still made every run say "partial", so `--new` says that once. Other causes are repeated, since an outage must not look like silence.

## Behind 300 copies

A stranger lists 300 crops of a photograph, and ours is a worse copy. Ours was found in all 15 searches of each kind, and none was partial. The aim was twice the time of an unfiltered search. These are medians, in ms.

| | unfiltered | `mine` | `mine`, `k=1` | `mine`, related |
| --- | --- | --- | --- | --- |
| by the file, while a search read every copy | 226, 240 | 789, 809 | 169, 185 | 1,119, 1,243 |
| by the file, with roll calls | 38, 49 | 77, 93 | 31, 40 | 97, 109 |
| by an id, with roll calls | 21, 29 | **69, 81** | 16, 22 | 99, 113 |

The 280 sieved reads hardly show in a profile. The excess is that nine of the ten places stay empty, so the search also looks behind all its other lookups for small crops of ours. We kept that.

## Through each interface

`bench/filters.py --descriptors 30` searches by an id among three peers. Its listings are small, so that 100,000 fit the disk. These are medians of 15, in ms, without a filter and with `mine`. `text` and `rights` took about as long as `mine`.

| listings | stranger's copies | HTTP | Python | command | page |
| --- | --- | --- | --- | --- | --- |
| 100 | 1 | 1.3, 1.4 | 1.6, 1.5 | 8.8, 8.8 | 115, 105 |
| 100 | 300 | 13, 25 | 14, 25 | 19, 29 | 415, 292 |
| 100,000 | 1 | 2.4, 2.2 | 2.3, 2.4 | 10, 11 | 50, 46 |
| 100,000 | 300 | 21, **68** | 25, **74** | 25, **67** | 161, 197 |

Tests ran on the same cores during the second row. `profiles=true` added 0.3 ms. A profile is read in 1.3 ms, and changed in 4.5.

## The manual's page

| `min_score` | none | 0.1 | 0.2 | 0.3 | 0.5 |
| --- | --- | --- | --- | --- | --- |
| covers recognised, of 200, among 1,005 pictures | 198 | 195 | 189 | 178 | 137 |
| unrelated pictures with a result, of 200 | 0 | 0 | 0 | 0 | 0 |

We guessed that 0.2, the manual's line for chance, would do. It misses 98%, so the page says "Perhaps" below that line.
These runs were in Chromium behind the manual's nginx, among 6,005 of ours and 200 listings of the covers by a stranger, none of which was shown.

| the page asks | right cover first, of 200 | "Perhaps" for an unrelated picture, of 199 |
| --- | --- | --- |
| with no `min_score` | 197 | 0 |
| the same, once searches asked at most 128 words and called rolls | 195 | 0 |
| **`related=true&min_score=0.04`** | 198 | 6 |

That score was chosen on these very pictures: 0.03 gave 199 and 17, and 0.05 gave 197 and 3. Related scores fall as a network grows, so a large one will gain less.

nginx's own 413 has no CORS header, so a page could only say "cannot be reached". The recipe therefore leaves the limit to the peer.

## Words

Matching is by substring, since titles in Chinese or Japanese have no spaces. Only the accents of Latin, Greek and Cyrillic are dropped: utf8proc's own option drops every mark, and with it the vowels of Hindi.
