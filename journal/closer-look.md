# Copies that one search cannot find

**Problem.** Of 100 photographs, 17 were called a copy within a collage of 16, and 19 when `region` pointed at them. Cut
out by hand, all were. No negative was. A query has 300 features at 160,000 pixels, so a sixteenth of it has about 19, and
`region` only chose among those. Ids hash the features, so whatever we changed had to be on the query's side.

**Method.** `bench/pictures/make_hard_set.py` and `check_network.py`, on four peers and four cores. Tuning used BSDS500 and
`imagenet-sample-images`. The figures are from the ImageNet validation photographs, with seed 77: 100 queries of each
kind against 1,700 pictures, which the earlier program had published.

## Views

The extractor adds views to a query, and the peer runs an ordinary search for each. Nothing below one search changed.

| query | `copy` before | after | searches | through |
| --- | --- | --- | --- | --- |
| one of 9 | 75 | 100 | 9.7 | panels |
| one of 16 | 17 | 99 | 16.7 | panels |
| one of 16, without gutters | 37 | 92 | 14.1 | panels |
| one of 9, photographed askew | 76 | 83 | 3.7 | panels. With the windows of `exhaustive`: 100, in 31 searches |
| `region` in 16 | 19 | 100 | 1.0 | reading the file again, in more detail |
| negative, cropped and compressed | 0 | 87 | 1.9 | the negative |
| grey negative, rescanned | 0 | 84 | 1.9 | the negative. With `exhaustive`: 100 |
| crop to 1/9, 1/16, 1/25 | 89, 58, 21 | 90, 66, 24 | 1.2, 1.5, 2.0 | from afar |
| 300 unpublished photographs | no false copy | none | 1.29 | |

### When to make them

Every view for every search that finds nothing would be simplest. But `exhaustive` shows its price, 28 searches and
0.65 s against one and 0.07 s, and whoever checks a folder for copies mostly finds nothing. So a view needs a reason in
the picture. Those reasons cost less than the thumbnail, which a search no longer makes: over 200 photographs, extraction
took a median of 54 ms of CPU and a mean of 58, against 61 and 62 for a publish. A picture of 160 pixels, which gets
the view from afar, took 67 against 64.

What remains is that a search without a copy runs 1.24 to 1.29 searches on average, mostly for the negative. Edited
photographs with a copy run 1.00 to 1.15, and those in a frame up to 1.6, since a frame's inside is a panel.

**Panels.** The picture is cut along its clearest blank line or straight seam, and each half again. A seam is a step that
is greater than the steps beside it, which a texture lacks. With panels from 32 pixels, 17 of 390 ordinary photographs
had one. We then raised that to 48, which lost an upright picture of a doorway: its own edges cut it into scraps. So a
seam must leave a panel on one side. The collages, the unpublished photographs and the screenshots were measured again after that.

**Negatives.** A negative's descriptor is the positive's with its cells in reverse order, so the view needs no second
extraction. A form that is the same for both, as for mirror images, would need no second search either, but would change
every id. So we guess, by logistic regression. Cross-validated on the 1,500 tuning photographs:

| signs | right | ordinary photographs that pay, if 90% of negatives are caught |
| --- | --- | --- |
| the mean descriptor | 70% | 63% |
| 14 of the grey tones | 79% | 35% |
| **those and colour** | **88%** | **15%** |
| all three | 88% | 15% |

We had expected the descriptors to tell, since they were free. `fit_polarity.py` keeps 11 signs, and at its threshold 19% pay
and 92% are caught. All our negatives are inverted by a program. The orange mask of colour film is warm, which speaks for a
positive, so such scans will more often need `exhaustive`.

**Deep crops** gained little. We had guessed that the query's features were too fine. In tuning, 25,000 pixels from afar
gave 90%, 68% and 30%, and 10,000 gave 88%, 74% and 28%, against 86%, 66% and 22% without. But the limit is on the other
side: a 25th of a published picture has 12 features, and a copy needs 8. Only more published features would mend that.
Reducing with libvips gave 91, 70 and 24 on the new photographs, but added 14 ms to a small picture, so we take plain
means. Only the crops were measured again after that change.

### False copies

A view sees less than the picture, so a page's banner is a perfect crop of every page that has it. Hence a part must cover
40% of the picture that it finds, and a view from afar at most 20%. At 30%, one more of 956 screenshots had a false copy:
two pages that showed the same photograph of a cat. That set thus shaped the limit, and at 40% it has the same 67 as
without views. The 7,964 searches of docs/matching.md gave no false copy.

## Little detail

Photographs that were blurred and faded were found already, 96 of 100. Flat stripes were not. Their few features lie on
edges and are all alike, so a feature's true partner is seldom among its three nearest. Pair by pair, on 101 pictures of
stripes and the 39,800 false pairs among stripes and faded photographs:

| for two pictures of at most 150 features | copies found | false |
| --- | --- | --- |
| as for any other | 55 | 0 |
| any partner, under any placement ([diff](experiments/any_partner_in_plain_pictures.diff)) | 62 | 72 |
| any partner, but only as the pictures lie | 63 | 2 |
| **the same, with a spread of 0.7** | **60** | **0** |

On 100 new ones the last gave 65 against 56, and no false copy. The rest have too few features, or too few that
agree. SIFT has nothing to hold on to there. A layout of colours would, but would have to be published.
