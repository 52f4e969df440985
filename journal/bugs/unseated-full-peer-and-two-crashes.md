# A disk that was full for 20 s lets two crashes of five stop the network (open)

**Found by** the tester of the fixes to leases, a model. The fix of [a full disk that kept its vote](full-disk-keeps-its-vote.md) caused it.

**How it shows.** Another file fills the disk of one of five peers. 20 s later two others crash, and then the disk has room again. Three sound peers run, and stay `busy`
until a crashed one returns or an operator runs `recover`. Build 9d7d5af served again once there was room. Nothing is lost.

**Cause.** A voter that cannot sync is dismissed after 5 s, even if nobody can take its seat. Two of four voters are no majority, so no epoch can give the seat back.

**Why the fix stays.** This takes three faults among five peers. The old bug took one, and the restart that every backup and upgrade needs.

**Left to try.** No code was tried. Keep the seat when nobody can take it, and make room for votes instead, by a reserve that is allocated beforehand for the log of the next start.

**Test.** `test_service_returns_after_two_crashes_once_a_full_disk_has_room_again`, which is expected to fail.
