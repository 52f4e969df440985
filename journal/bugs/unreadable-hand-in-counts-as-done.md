# A hand-in that could not be read counted as done

**Found by** a reviewer, a model. A peer could read all but its `set-aside-*` files, which root had written. It logged a warning and joined.
Complete searches lacked its picture, the health was good, and `leave` said that all was handed over.

**Cause.** `HandIn` struck a file off its list whether or not it had been read. The same went for a damaged file. And `leave` looked for owed records only at its start.

**Fix.** An unreadable file stops the start, like any other. One that fails later stays owed, and is tried every 10 s.
A damaged file of records is named in the health, and `leave` refuses until it is deleted. It keeps no search `partial`, since waiting would bring no more of it.
`leave` looks again once the ranges are handed over, and the peer stays if it then owes anything past the deadline.

**Cost.** A damaged file needs an operator before its peer can leave.

**Tests.** `StalledRejoin.OwesAFileUntilItCanBeRead`, `.DoesNotStartBesideAnUnreadableFile`, `.RefusesToLeaveUntilADamagedFileIsDeleted`, and `LeavingAlone.FailsIfThePeerComesToOweDataMeanwhile`.
