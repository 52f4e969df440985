# What a start and a sync remember

Each of these came from using the product as a museum or a volunteer would, and losing something.

## Options

A restart with only `--data` dropped `--max-disk` and `--no-thumbnails`. The folder now keeps every option by name, as the
parser saw it, so a new option needs no code of its own. Keeping everything alike had two faults. Deleting a line from a
config file would have had no effect, so the folder notes which values came from a file. And a cluster's new peer options
would no longer have replaced the old, so its commands pass `--reset-options`.

`MOSAIC_PEER` beat `--peer` because all commands wrote into one structure, and CLI11 reads the environment into the
commands that were not given too. The last of those won.

## Leaving, and a full disk

`--join` cannot mean "come back", since it stands in every config file and cluster command. So there is `--rejoin`, which
no file may give. The mark is an empty file and not a field of `membership.json`, because people leave when their disk is
full. For the same reason that file is written only when it changes, and a failure is retried while the peer runs. Only using up the
right to found must reach the disk first.

## The key

Refusing only a missing key was not enough: a second peer with an empty folder would make a new one at the shared default
path, and the first would take it. So the folder knows its publisher, and takes another only while the old key is still at
hand. `key import --force` keeps the replaced key, which both marks the change as meant and makes it reversible.

## Removed files

The local cache could say "published before, and gone now", but it may be deleted, knows nothing of other machines, and
cannot tell two networks apart. The catalogue already keeps each removal under its name for good, so a sync asks it. That costs
one more read for each file that is not listed yet. A file given alone is published all the same, since that is how
one says "this one, again".

## The "Name" column

| option | fault |
| --- | --- |
| refuse names that repeat | A second batch with one "painting" passes, and replaces all the others |
| never take `name` | It breaks manifests written from the manual |
| compare the pictures before replacing | A rescan may be of a restored work, or of its other side |

So the manual's `name`, in lower case, still counts, with `listing name` as the plain way to say it, and "Name" does not.
Behind that, values under `name` must differ, and `--replace` refuses a manifest's name that several images have. What
remains is a lower-case `name` that holds kinds of object, one row of a kind at a time. A dry run shows that removal.
