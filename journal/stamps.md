# Stamps and ranks on the write path

**Problem.** Forks and backups must be merged, and versions cannot order them: they repeat across a restore and leap across a recovery. A model of one record broke at once when merged by version.
With ranks it held in 1.9 million states, also with wrong calendars for a backup of the same past, and broke without the first holder's check.

**Choice.** A statement's rank is its signed stamp, then its signed version. Versions alone still decide within one network. The first holder refuses a statement that does not outrank what it ends or follows.

| option | why not |
| --- | --- |
| Hybrid time as the version | An unacknowledged write from a fast clock could beat later epochs. Safety would rest on calendars. |
| The first holder hands out the stamp with the version | No retries, but a stranger's calendar would order a publisher's forks. A publisher mostly writes from one machine, whose error cancels. |
| Refuse every disagreement, also of a statement that is overtaken on arrival | Racers draw versions and stamps in different orders, so most would go round again. Such a statement is never live. By reasoning; not built. |
| Sign `published` and `withdrawal_stamp` too | A holder that merges an edit with the other side's republish or withdrawal must raise them, and cannot sign. |
| A second catalogue entry for the signed tombstone | Two entries can disagree, and live listings need their statement too. One value holds either, for about 160 bytes more. |

A listing whose stamp is too low is signed again under the same version, so it needs no new intent or claim. 64 racing publishes through seven peers whose calendars lie hours apart all succeed.

## What we got wrong

**A removal first took its stamp before its version,** so that every later listing would outrank it. But then each write that slipped in before the version outranked it too. A remover 150 ms away, beside two busy clients, got up to eight such refusals in a row, over two images.
It now stamps afterwards, and a tombstone of one name may outrank a later publish, which overwrites it anyway.

**An identical republish used to overwrite the listing unseen.** That would have renewed the withdrawal's stamp, and so undone another fork's withdrawal. The probe for the version now hands over the live listing.
A republish pays one more round trip without a sync. An edit no longer sends its intent and its whole record twice, nor a replacement its claim.

## Preconditions

`version=` and `unless_removed_after=` name ranks, so a restore or a hand-in under a running sync changes neither. That a sync has superseded a listing is in the tombstone's signed version, which is odd.
A note beside it would have needed a second write, and a crash between them would have turned a rename into a removal.
That tombstone takes a new version. One just after the listing would lose to an unacknowledged edit that a former first holder brings back.

## What remains

Two replacements may sign the same tombstone with different stamps, and holders keep the first that they get. Both outrank the listing. An overtaken statement may also lie at one holder for a moment.
A copy of just that holder and moment, and a wrong calendar or two overlapping writes, can then merge in the other order. That was [reproduced, and such a statement is now signed lower](what-a-backup-catches.md).
