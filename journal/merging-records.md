# One way to merge records

**Problem.** A `recover` beside live holders, a folder that is turned away, and a restore each make two pasts. One of them was always dropped unread, with its acknowledged writes.
On 16 real peers, 96 publishes that crossed the healing of a recovered range lost 1, 0 and 10 records in three runs.

## Options

| option | result |
| --- | --- |
| Merge all entries by version | ff4241e tried it, and failed on what follows from records: a handover's checkpoint speaks of the entries beside it. Versions also repeat across a restore and leap across a recovery. In the model, two writes suffice to undo a removal. |
| Hybrid time as the version | An unacknowledged write from a fast clock could beat later epochs. Everyday safety would rest on calendars. |
| **A signed stamp beside the version** | Chosen. Versions order one network, and the guard keeps stamps in step with them. So a backup of the same past changes nothing whatever the calendars said, and only real forks depend on time. |

Only records are merged. Postings and catalogues are recomputed by the finisher, as after any publish.

## The first design had four holes

Its model had only publishes and removals, and held in 1.9 million states, both for a fork and for a backup. A second look, also by a model, found what that left out.

| hole | fix |
| --- | --- |
| A restored listing has no done mark, so its carried tombstones were sent again, at the old network's higher versions. They killed a later image for good. | A statement travels without anything that names a version. |
| After a lost range, a restore undid a removal that the catalogue still knew. The holder could not sign an ending. | The catalogue keeps the signed statement. |
| An edit on one side undid the other's removal or withdrawal. | A listing has separate ranks for its existence, its texts and its withdrawal. |
| Data from before stamps compared unrelated versions. | Such statements remember their lineage. Across two, what is stored stays. |

## What changed on the way

- **"Rank a listing by its first publish" loses data.** One side removes, and the other later publishes the image again, which there is only an amendment. So the rank is that of the last write that would have made the listing.
- **We first dropped ended listings, and then merged the rest.** The model needed four writes to object: one side removes and publishes anew, the other later withdraws the old listing's thumbnail, and the withdrawal is lost. Listings are now merged first.
- **Tombstones in the catalogue were not enough.** A withdrawal that only the catalogue knew was undone in the same way, so it keeps live statements too.
- **A listing spared in doubt did not survive the next backup,** since the tombstone came along and the doubt then went the other way. A simulated test found that. An item that has both now vouches for the listing.
- Ending listings one by one, and storing a publisher's tombstone below all of them, would avoid saving the spared ones again. But there is no free version below them after the second such merge. Not built.
- Keeping a copy's filing would leave no stray postings. But it may name words that only the other side made, and a posting that cannot be found is worse. Not built.

## The model

`tests/models/test_absorbing.py` takes 30 s, and shows each of ten rules to be needed. It has no bodies, intents or changes of the first holder; the simulator's episode of backups has those.

| scenario | writes | states |
| --- | --- | --- |
| a fork beside delayed writes | 3 | 70,197 |
| a fork with edits | 4 | 152,997 |
| a fork from before stamps | 4 | 63,110 |
| a backup under wrong calendars | 3 | 180,542 |
| a restore after a lost range | 5 | 75,437 |
| a restore into a new network | 5 | 32,457 |

## What remains

- Only calendars can order two sides that never met. So a removal made after its record was lost loses to a listing from a fast calendar.
- If both sides edit one listing, the later one's texts stand whole, since a holder cannot sign a mixture. If both replace one name, it keeps both images.
- A record keeps its keypoints against equally detailed ones from the other side.
- Overtaken writes and the texts of lost listings were [dealt with later](what-a-backup-catches.md).
