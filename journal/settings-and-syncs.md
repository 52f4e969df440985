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

An emptied folder knows nothing, and emptying it is the usual cure for a bad disk. With the key gone too, the peer became
another publisher, and a sync listed the whole collection a second time. So an empty file beside the key says that one was
in use. Where that is lost as well, the start cannot be told from a newcomer's. Asking every newcomer for `--new-publisher`
would put it in every script, where it would switch off the check.

## Removed files

The local cache could say "published before, and gone now", but it may be deleted, knows nothing of other machines, and
cannot tell two networks apart. The catalogue already keeps each removal under its name for good, so a sync asks it. That costs
one more read for each file that is not listed yet. A file given alone is published all the same, since that is how
one says "this one, again".

A withdrawn thumbnail had the same fault: a sync that only corrected a title sent it again, as did the first sync after an
upgrade. At first the command asked whether the listing that it continued had one, which left HTTP, Python and the web page
as they were. Now the withdrawal is part of the listing's label, so the peer keeps it like a title, through replacements too.
The command asks only where the peer cannot know that a new id continues a listing.

## Namesakes

Two folders may each hold an `0001.tif`, and `--replace` in one removed the other's listing. Putting the folder into the
name would rename every listing, and refusing would stop a nightly sync of both for ever. So an image is replaced only on
evidence: the cache knows it from this path, or a search calls the new file a copy of it. Either alone is too little, since
the cache may be deleted and a rescan may show another side. Without evidence both stay, which loses nothing. Two folders
that hold the same pictures under the same names still replace each other's.

## The "Name" column

| option | fault |
| --- | --- |
| refuse names that repeat | A second batch with one "painting" passes, and replaces all the others |
| never take `name` | It breaks manifests written from the manual |
| compare the pictures before replacing | A rescan may be of a restored work, or of its other side |

So the manual's `name`, in lower case, still counts, with `listing name` as the plain way to say it, and "Name" does not.
Behind that, values under `name` must differ, and `--replace` refuses a manifest's name that several images have. That
still let a lower-case `name` with kinds of object, one row of a kind at a time, replace an unrelated work. Nothing in
the data tells that from a rescan, since titles such as "Untitled" repeat too. So `name` names listings but never removes
one: a row that would is refused, and the message asks for the heading `listing name`.
