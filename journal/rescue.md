# Copying a range that has lost its quorum

## The problem

A new holder takes an epoch, and an epoch takes a quorum. So a stuck range could only lose copies. In a stress test of 96fc6b6 by a model, one holder was the only copy of four ranges for 55 s, beside dozens of idle peers, and then died.

## The rule

After 20 s without a lease, the first holder that is left asks other peers to copy the range, until there are three copies. Almost all of it existed already.

- A helper adopts the configuration and pulls as a new holder does.
- What it stores is a **leftover**, like a dropped holder's copy. `recover` already reads those.
- The copy takes the date of its source, or its own if that is older. So it brings back no removed posting that the source would not.

One rule changed. A leftover was deleted once another peer had the data, which the last holder has. Now a holder must also have a lease. That also keeps a dropped holder's copy beside a stuck range.

| option | why it lost |
| --- | --- |
| The surviving witnesses copy it unasked | It needs no message, but with four of seven voters dead there may be none. |
| Mark the copy as a rescue in the note | It is a second kind of copy, for one condition that suits all leftovers. |
| Make the helpers holders | That is a decision without a quorum, which only an operator may take. |

Holders copy nothing out unless 60% of a sample of peers answers them. On the small side of a partition every range looks stuck, and that side would copy all that it has.

## Measured

`bench/outages last-copy`, on 120 real peers with 1,500 images under load, one run each. Six voters of the largest range die, its last holder follows 50 s later, and an operator recovers.

| | after `recover` |
| --- | --- |
| without the rule | The load's check stopped the run 13 s later: an acknowledged image was gone. |
| with it | All 1,500 images were found, and 281 of 281 later searches were complete. |

## Limits

A helper does not pass its copy on. If the holder dies before a copy is done, `recover` gets that part only.

## A race with `recover`

A helper could take its copy after it had told a recovery that it had none. The rebuilt range did not list it, so it set the copy aside as another past, and with two peers that hand-in never ended. A test on real peers failed 6 of 24 runs by that.
A peer now stores no such copy for 2 minutes after it has answered a recovery. `LastCopyAmongFew.IsNotCopiedOutBehindTheBackOfARecovery` fails without that.
