# Trials of matching, edit by edit

These are the full tables behind [the manual's summary](../docs/performance.md#what-a-search-finds). They were measured before the verdict for
[photographs of works](photographs-of-works.md), whose last section compares today's code with them pair by pair.

## Edits

One run of 16 peers on one AMD EPYC machine with default settings, holding 4,037 pictures and 17,000 synthetic images. The
photographs are from `EliSchwartz/imagenet-sample-images`, `ndb796/Small-ImageNet-Validation-Dataset-1000-Classes` and
`BIDS/BSDS500` on GitHub, about 500 pixels wide. The seed that chose them and their edits was not used in tuning, though
some of the photographs were. The edits are made by a program, the walls too.
For each overlay, 40 other photographs with that very overlay are published as well. These runs were made without insets.
Pair by pair, insets changed three of their verdicts, each to a rightful `copy`.

| edit, of 300 photographs each | found first | called `copy` |
| --- | --- | --- |
| 80% crop, reduced, JPEG quality 60 | 100% | 99.7% |
| quarter crop | 100% | 100% |
| the whole, when only a quarter is published | 99.7% | 98.7% |
| reduced to 160 pixels | 100% | 99.7% |
| JPEG quality 10 | 100% | 98.7% |
| turned by any angle | 100% | 99.7% |
| mirrored | 100% | 100% |
| hue, saturation, cast and gamma changed | 100% | 99.0% |
| tilted, 40% crop, recoloured, JPEG quality 25 | 99.3% | 95.3% |
| rescanned through a lens that bends it | 100% | 99.3% |
| caption below | 100% | 100% |
| large letters over top and bottom | 100% | 100% |
| colour chart beside it | 100% | 100% |
| one watermark | 100% | 99.7% |
| watermarks tiled all over | 99.0% | 95.3% |
| a sticker anywhere | 100% | 99.7% |
| opaque badge over the middle | 98.0% | 87.7% |
| carved frame | 100% | 100% |
| frame with twice the picture's area | 98.7% | 98.3% |
| tilted photograph of it framed on a wall | 100% | 99.7% |
| the same from 35° to one side | 99.7% | 98.7% |
| two on a wall; both must come first | 98.3% | 95.7% |

| false `copy` | searches with one |
| --- | --- |
| 1,000 unpublished photographs | 0 |
| 40 pictures that share an overlay, each against the others, for 9 overlays | 0 of 360 |
| the 6,600 edits above | 0 |

With 200 copies of a photograph published, `k=100` returned 100 of them in each of 4 searches.

## Copies that need a closer look

Four peers held 1,700 pictures, none of them used to tune the views. No search gave a false `copy`.

| query, for 100 photographs each | found first | called `copy` | views searched by |
| --- | --- | --- | --- |
| one of 9 in a collage | 100% | 100% | 9.7 |
| one of 16 | 99% | 99% | 16.7 |
| one of 16, without gutters | 98% | 92% | 14.1 |
| one of 16, by `region` | 100% | 100% | 1.0 |
| one of 9, photographed askew | 95% | 83% | 3.7 |
| the same with `exhaustive` | 100% | 100% | 30.7 |
| a negative, cropped and compressed | 87% | 87% | 1.9 |
| a grey negative, rescanned | 84% | 84% | 1.9 |
| the same with `exhaustive` | 100% | 100% | 28.0 |
| a ninth of the picture | 95% | 90% | 1.2 |
| a sixteenth | 84% | 66% | 1.5 |
| a twenty-fifth | 50% | 24% | 2.0 |
| a blurred and faded picture, reduced | 100% | 96% | 1.2 |
| 300 unpublished photographs | | | 1.3 |

## Pictures that look alike

Each query was compared with all its rivals, pair by pair. None of the shops, pages, scenes or photographs was used to
fit the weights, though [one weight was dropped](insets.md#results) after a first run. The receipts are scans from `zzzDavid/ICDAR-2019-SROIE`. The pages are screenshots from `getpelican/pelican-themes`
and `hexojs/site`, each with four photographs pasted in turn over 9% to 36% of it. The shots are from ten scenes of
public sets for 3D reconstruction, which the [journal](copy-verdict.md) names.

| rivals | pairs called `copy` | queries with such a pair | the same for edited queries | edited copies called `copy` |
| --- | --- | --- | --- | --- |
| other receipts | 0 of 68,894 | 0 of 263 | 7 of 199 | 92.7% |
| other photographs in the same page | 0.5% of 2,868 | 11 of 956 | 69 of 724 | 96.7% |
| other shots of the scene | 0.3% of 2,868 | 9 of 147 | 7 of 118 | 100% |

These tables predate the rule for small gaps. It was fitted to [other sets](bugs/rescanned-form-is-a-copy-of-others.md), and measured pair by pair
on their held-out halves. The forms and stands are drawn by a program, and the prints are receipts and screenshots.

| pairs | called `copy` without that rule | with it |
| --- | --- | --- |
| 4,512 of one form with other entries | 58% | 4.5% |
| 2,236 of one stand with another object | 12% | 4.0% |
| 572 edited forms and their originals | 95.1% | 92.8% |
| 1,250 edited prints and their originals | 80.7% | 79.8% |
| 1,981 edited photographs and their originals | 99.3% | 99.1% |

## Weak cases

- A form whose entries are few or small, and a small object on a large stand, can still be called a copy of another. Among drawn
  tables and texts with blanks, a kind that no fit has seen, 15% of 4,536 such pairs were.
- Pictures of flat stripes or smooth gradients have few features that survive an edit. Pair by pair, 65 of 100 reduced
  pictures of stripes were called copies.
- A crop to less than a tenth of a picture holds few of the published features.
- A photograph of a picture that is mostly upright lines or lettering gets no second verdict, and is more often only `similar`.
- One negative in seven does not look like one, and is found only with `exhaustive`.
- If a page is turned or tilted, or its photograph has no clear edge, another photograph there looks like a label, and
  two such pages can be called copies. Search by `region` to ask about the photograph alone. For the same reason, a large
  opaque mark makes about one copy in ten `similar`. So do two different labels at the very same place.
- Two shots of a nearly flat scene, or from nearly one place, differ no more than a photograph of a print does from the
  print. They can be called copies.
- Small print cannot be read at 160,000 pixels. A heavily edited document matches its original no better than the next
  document on that form does, so a third of them are only `similar`.

## Repeating it

These need Debian's `python3-opencv`, and about 5,000 photographs. The three folders above have 6,500.

```sh
/usr/bin/python3 bench/pictures/make_set.py /tmp/set PHOTO_FOLDER... --edited 300 --seed 77
PYTHONPATH=scripts /usr/bin/python3 bench/pictures/check_network.py /tmp/set --synthetic 17000
ninja -C build compare_pairs    # then the same pair by pair, without a network:
/usr/bin/python3 bench/pictures/check_pairs.py /tmp/set --cache /tmp/features
```

In the same folder, `make_hard_set.py` makes the set for the closer look, and `make_lookalikes.py` that of pictures that look alike. Its `--help` says which folders
it needs. `make_forms.py` draws forms and stands. `make_gallery.py` labels real photographs of works, and `make_hung.py` draws more.
`fit_doubt.py` and `fit_photographs.py` fit the verdict's weights to such sets.
