# The sync's notes live in the network

**Problem.** The sync kept what it knew of each file in a cache on one machine, and guessed wherever that had a gap. Some of those facts follow from no record:
which folder a listing came from, and what a removed picture looked like. So they must be in the network, and must come through a restore and a hand-in.
If they do not, the rescan of a removed picture is published. [formats/notes.md](../docs/formats/notes.md) has the result.

## What a note is

| option | verdict |
| --- | --- |
| Fields in the listing's label | Every search would carry about 1.5 kB more for each listing, the folder would be public, and a removal erases the label just when the look is needed. |
| A typed note for each name and id, as first designed | The peer, the wire and OpenAPI would all change with each field that the sync wants. |
| Opaque values under a kind and a key | **Chosen.** Kinds let the sync read the short facts without the 1,408-byte looks. |

The first design also kept in a note the version of the tombstone that a sync had made. Versions do not survive a restore, and a crash could part the two writes.
That fact moved into the tombstone, so no note names a statement.

## How two values are ordered

| option | verdict |
| --- | --- |
| By version alone | Versions repeat in a new network, and a busy past has higher ones than a later, quiet one. |
| The calendar as the entry's version | Tempting: a restore is then a plain write, and a write takes one round trip. But a write that was answered `busy`, from a fast calendar, could override a later acknowledged one. |
| Read the stamp, then write above it | Another holder may lack an entry that the first holder has. The writer would never learn what to pass. |
| A version and a stamp, which the first holder keeps in one order | **Chosen.** The request for the version carries the stamps, so it costs no further round trip unless a calendar is behind. |

A guard's refusal ends all of a write's entries under one key, and has one reason. Had each note been refused alone, a restore over newer notes would take one round for each.
So one probe speaks for all 40 notes of a message.

The guard must refuse in both directions. A restore can take its version after a live write has, and arrive first. The live write then has the higher rank and the lower version,
and would be acknowledged and lost. `Notes.ThatAreSavedDuringARestoreStand` sweeps that race.

A restore saves again a note that equals the stored one. The first holder may be alone in having it, and the file is deleted afterwards.

## Signed, and not only encrypted

A restore takes any publisher's notes, at a peer that cannot decrypt them. Unsigned, one edited archive could overwrite another publisher's notes, with a stamp that nothing passes.
Signature and key cost 96 of the 146 bytes that sealing adds.

## Cost

One run, over HTTP from one Python client, with 8 peers on 3 cores of a busy machine, on loopback:

| | time |
| --- | --- |
| saving two notes, the median of 51 | 3.3 ms |
| saving 50,000, a thousand at a time, of 64 or 1,408 bytes | 7.7 s; 8.2 s |
| reading the 50,000 short ones | 0.4 s, in 15 pages |
| reading the 50,000 long ones | 5.6 s, in 510 pages |

Once a shard has over 128 KiB of one kind, each page is one holder's answer. So all looks of a large collection take one round trip after another.

## What remains

- A deleted note keeps 144 bytes for good, as a listing's tombstone does.
- Notes that only lost disks held are gone until a backup is restored. The sync then treats their listings as it does those from before the upgrade.
- A restored note yielded to a later one that only the first holder had. That was [fixed later](what-a-backup-catches.md).
