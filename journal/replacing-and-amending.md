# Replacing by name, and changing a listing

## The problems

All were seen in 0.4.0 under default settings.

- A replacement was a publish followed by "remove every other image of this name". Two at once each removed the other.
  The simulator and the promise check had never raced two.
- A publish wrote its whole label, so publishing a folder again without its manifest erased 275 titles.
- An image had one thumbnail. A second publisher replaced it, and theirs stayed after they had withdrawn.
- A record of 1,024 descriptors travelled in two messages, and a refusal stopped only one.
- A removal by name took one image after another, ran out of time, and its repeat counted only the rest.

## Ordering replacements

Versions of different records cannot be compared. The one key that all replacements of a name share is its catalogue shard.
Only the chosen option was built; the others fell to an interleaving on paper.

| option | why not, or why |
| --- | --- |
| the greater id wins | A later rescan with a smaller id would lose. |
| each carries an order from the shard, and the loser removes itself | A loser that crashes stays. One that yields to a winner which then fails leaves nothing. |
| the order is kept in the intent | Two replacements with the same image share an intent, and the higher record version hides the higher order. |
| the shard's first holder refuses a lower order | The winner reads from another holder, which may not have the earlier intent yet. |
| the catalogue names the current image, and readers ask it | A further round trip in every search. |
| **save a claim, save the intent, read both, and start again if there is a later claim** | Chosen. It needs no guard, and costs plain publishes and searches nothing. |

Of two that go ahead, the earlier did not see the later claim, so its intent was saved before that claim, and the later one
sees it. The record's version must be taken *after* the claim is saved: otherwise a third replacement, with the same image
and a higher version, lends the winner an intent that a loser can see and end.

Ordering was not enough. An ordinary tombstone takes a new version, and so also ends a listing that its image was given
*after* the remover looked: with three racers on two images none remains. A tombstone found by name now has the version just
after the intent that was read, and tickets go up in twos to leave room for it. It needs no round trip for a version and no
epoch, so it can be signed early and sent at any time. That gave two more things for free:

- The new listing carries its tombstones, and the first holder sends them if the coordinator dies. It has no key to sign any.
- A removal by name is one batch of reads and two of writes for each 256 images.

Six real peers, 20 names for each of the first three rows, one run each on 2 cores of a machine at a load average of 40
(`experiments/replacement_races.py`). The times are rough.

| | 0.4.0 | now |
| --- | --- | --- |
| one replacement: median | 80 ms | 153 ms |
| two at once: names with exactly one image; median | 0 of 20; 239 ms | 20 of 20; 334 ms |
| six at once: the same | 0 of 20; 834 ms | 20 of 20; 797 ms, at most 2.8 s |
| a plain named publish: median | 120 ms | 118 ms |
| removing 300 images of one name | 29 s, reported 79 | 0.24 s, reported 300 |

A tenth of the simulator's new images now come as three scans that only replace each other. Without the check of the claim,
seed 1 ends with none of them live, and without the first holder's part, with two.

## Keeping what is left out

A listing is signed, so only its coordinator can merge the old text with the new. Reading first would cost every publish a
round trip, and two edits of different fields could still lose one. So a listing says which version it amends, at first
none. The first holder refuses it if another is live and differs, and hands that one back. A new image and an exact repeat
take one round, as before. A `PATCH` is a publish from the stored body that must amend something, so it cannot undo a removal.
It writes the postings again; leaving them out would have needed a second kind of settled record.

The check applies only in the listing's own epoch. An older listing comes from another holder, and nobody is there to try again.

## What publishers share

A thumbnail is now an entry beside its listing, which signs its hash. Inside the listing it would have been simpler, but
every search reads the listings of its candidates. A thumbnail stored by 0.4.0 has the version of the publish that sent it,
which tells its owner. Where it had been overwritten by another publisher's, the first one's is gone for good.

Keypoints cannot be divided so: a posting has room for one. The same picture gives the same keypoints, so they only differ
if someone made them up. The first ones stay while another publisher lists the image.

The suspected race was real. Bare descriptors were refused only if the keypoints had *arrived* first. If those took their
version first and arrived second, they lost in silence. They are now sent back for a new version.

## What remains

- A refused publish leaves its intent, so the next removal of that name answers 200 with 0 removed in place of 404.
  Closing it could hide an earlier publish that was answered `busy`.
- A count covers one request. What a try that ended `busy` removed cannot be told from what someone else removed.
