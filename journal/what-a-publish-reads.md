# What a publish reads

## The problem

Every `mosaic publish` read the whole catalogue and all notes, even for one file. That made the command the slowest way to publish: Python's time does not grow with the catalogue.

## Options

Only the last was built.

| option | |
| --- | --- |
| Cache the catalogue on the user's machine | Other machines write too, so it needs a log of changes, and a stale cache would bring removed pictures back. |
| Always read by name and id | Three requests for each file, where a page brings 1,000 listings. |
| **Read by name, or whole if that is cheaper** | From 100 files on, it reads pages until they pass 8 listings for each file, and then goes by name. Both numbers are estimates. |

Two things cannot be found by name. A folder's missing files need an index, which costs one more small note for each listing. Rescans of removed and withdrawn pictures need all of those.
Any program can remove, so no index of the sync's would be complete. The holders filter the catalogue for them instead.

## Time

`bench/catalogues.py --older`, with 8 peers and the client on 3 cores. Medians of five, in seconds. The other listings had no notes, which flatters the old way. Tests ran beside the first row, and the old way went first, just after the preload.

| listings | one file, before | now | an unchanged folder of 20, before | now |
| --- | --- | --- | --- | --- |
| 100 | 0.12 | 0.25 | 0.02 | 0.06 |
| 20,000 | 0.61 | 0.08 | 0.59 | 0.09 |
| 100,000, stored in memory | 7.3 | 0.16 | 5.0 | 0.17 |

A small catalogue is slower now: it takes three or four passes over the 256 shards in place of two, and more requests in a row.

## What still grows

The holders' scan, everything that was ever removed or renamed, the folder's index for [one file with `--replace`](bugs/delete-misses-an-unfinished-publish.md), and `--no-thumbnails`, for which any listing may be an earlier scan.
