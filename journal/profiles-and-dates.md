# Who holds a copy, and since when

A first version was [left out](left-out-after-0.5.0.md), since it changed a released level. [What differs from it](#the-second-version) is at the end.

**Problem.** A publisher was 64 digits, and a listing had no date. The date had to be one that a publisher cannot set back, and a search could not wait for either.
The options below were weighed by argument, unless a figure is given.

## Dates

| option | why not |
| --- | --- |
| The [stamp](stamps.md) alone | It is the publisher's own calendar, and each edit renews it. `published` is renewed by each repeated publish. |
| Have the first holder raise the stamp | A stranger's calendar would then order a publisher's forks. |
| The [network's clock](network-clock.md) | It counts running time, and is no date. |
| The earliest live listing, worked out at each read | A rename loses it once the old name ends. An earlier attempt of this kind showed the old date after a removal in 1 run of 8, probably by counting a listing that only a wide tombstone had ended. |
| Refuse dates in the future too | One holder whose calendar says 1970 would then backdate all its images. |
| **A date that is absent while it equals the stamp, and that the first holder checks** | Chosen. A first publish sends and stores no further byte. An answer has 7 more for each listing. |

The check allows 60 s, so an honest publish is never sent twice for its calendar's sake. Who sees a new listing within that minute can still date a copy before it.
Checking against the image's other listings would close that, but racing publishers would then refuse each other without bound.

A restore must carry dates, and an archive is whatever its owner wrote. So a holder's restore is believed, as holders are in all else, and a guest's listings are dated anew.

**What went wrong.** A further name is refused once, to learn its publisher's date. That refusal first came last, and took the earliest of all the image's listings.
The test with 6,000 names of one image then failed with `busy` on two cores. It still did once the refusal came first and stopped at the first live listing.
So only the first 64 names share a date, and any later one is sent once, as before.

The earlier attempt's bytes had tipped `TwelvePeers.TenTimesWhatTheLinesCarry` to 78.3%. That row passes with this design.

## Profiles

| option | why not |
| --- | --- |
| In each listing | A change would rewrite a whole collection, and every search would carry it. |
| Gossip | Keys cost nothing, so anyone could fill every peer's memory. |
| A cache at the asked peer | The first answer would lack the profile or wait for it, and later ones would be stale. |
| A new kind of entry | It needs its own guard, ranks, export, restore and hand-in. |
| **A [note](notes.md) whose secrets derive from the public key** | Chosen. Notes have all that already. |

The commands and the page show the results first, and then fetch the profiles. A program that wants both in one answer asks for `profiles=true`, and waits one more read.

## A key's first digits

| option | why not |
| --- | --- |
| Remember the keys that a peer or a command has shown | It fails after a restart, or on another machine. Knowing only one of two keys with the same digits, it would block the wrong publisher. |
| An entry for each publisher, filed by those digits | Old data has none, and a spammer could leave its own out, with the same result. |
| Go through the names of all listings | Chosen at first. It keeps no state and sees every rival. Holders have the names in memory, and read one value for each publisher. |

That does not scale. It gives up after 4,096 answers, of at most one range and about 4,096 names each, and asks for the whole key.
A network of 60,000 peers has 120,000 ranges. So the second version **prints keys whole**, and has no such search: a line grows by 48 characters, and every printed key works everywhere.

## The second version

| question | first version | now, and why |
| --- | --- | --- |
| a listing without a `date` | has its stamp | has the stamp of `published`. So a listing of 0.6.0 is dated by its last publish, and not by a later edit of its title |
| two publishes of one listing in a merge | the later one's date | the earlier, unless a removal lay between. A museum that published again after a lost record, and restored afterwards, had lost its date for good |
| a date in a catalogue | believed, if a holder restored and the entry had its record | never believed. A guest writes its own catalogue and the date is not signed, so any holder's restore would have set it back. `Dates.AreNotSetBackThroughACatalogue` plays that |
| a date that nobody vouches for | becomes the present | becomes its publisher's earliest that is vouched for, or else the present. Otherwise a catalogue that is ahead of a backup would renew the date |
| a change of a profile | replaces all of it | keeps what it leaves out, as for listings |

Nothing in a merge says that a removal lay between two publishes. But a listing that follows one carries its stamp as the `withdrawal_stamp`, so that stands in.
A publish with `thumbnail=true` or `false` looks the same, and keeps its own later date.

We looked again for a way to put names into a search's answer for nothing. The publishers are known only when the last round's records arrive, so there is none without a cache.
