# Postings that outlived their image

## The problem

Of 8.7 million postings of removed images in the simulator, 1,879 stayed on disk for good. They gave no wrong answer, since
a search checks the record, but they took space and the places of live hits. We blamed splits that drop tombstones. Tracing one
posting through every store showed three causes, each hidden by the one before.

## 1. A tombstone was dropped before its posting came

A posting can arrive late: from a slow copier of an earlier handover, or from a write that is still being retried. If the
word that held its tombstone had ended meanwhile, the posting went on to a successor that had none. Merges and stripes
dropped tombstones as well, although they need no code to route them.

| option | why not, or why |
| --- | --- |
| keep the code in the tombstone | Exact routing, but 90 bytes for an hour instead of 26, and a new store format. |
| erase a second time, later | The body must stay until then, and a stalled copier has no deadline. |
| a late writer checks the record before it follows a plan | Exact, but the index would have to know records, and it costs a read for each posting. |
| **give each tombstone to every successor** | Chosen. Nothing changes on disk or on the wire, and a word with no tombstones pays nothing. |

Only the last was built. In an ordinary split a tombstone becomes 8, or 208 bytes for an hour, which is about what its posting
took. The copier's rate counts them. An imported plan passes none on, or each would be copied to every word of the import.
Afterwards 1 seed of 1,000 still leaked.

## 2. A calendar that jumped expired every tombstone

In that seed two holders' calendars went wrong, and then a third came back on a backup from before the removal. Tombstones
now age by running time. The clock goes on from the newest tombstone on disk, so it needs no file of its own, and released
data opens as it is. A restart delays expiry by at most an hour.

## 3. A fill only adds

The same happens with right calendars if the backup is over an hour old, which no random run is long enough to show. Its
postings are then the only word on the matter, and the next comparison spreads them to the other holders.

Deleting whatever the source lacks would race with writes that reach the filler first. Instead a seat notes, every quarter
of an hour, when its copy was last current, and a copy older than tombstones last is deleted at the moment of admission. That
uses the calendar, but only for a copy that the history does not list, so a wrong one costs a longer fill or some dead postings.

A listed copy is never deleted. So an old backup brings dead postings back while fewer than 3 other holders serve,
which in a network of 3 is always. Part 4 deals with that.

Our first test of this passed without the fix. It kept a holder switched off for an hour, and such a peer loses its seat
and deletes its copy anyway. Only the mutation showed that.

The simulator now requires that none is left at any holder, after every recovery.

## 4. A network of three cannot spare the old copy

| option | why not, or why |
| --- | --- |
| delete the copy if 2 others serve | A peer that was only switched off for an hour looks the same, and until it had filled, two crashes would lose data. |
| give a tombstone to whatever the source lacks | A posting that is on its way to the source would be killed everywhere. |
| read each posting's record over the network | Exact, but after a long power cut every peer would make a read for each of its postings. |
| **check each posting against the peer's own records** | Chosen. With 3 or 4 peers each has all of them, and a deleted summary is a final fact. |

Only the last was built. The sweep runs 5 minutes after every start, so it needs no note on disk that a crash or the next
restore could lose. It costs one pass over the postings, which the fill has just made too.

With 5 peers or more, an old backup that is admitted while fewer than 3 other holders serve can still bring dead postings
back. Searches delete those that they meet.
