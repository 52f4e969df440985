# After a stall of all peers, one bad line held up every publish for a minute

**Found by** the simulator, at seeds 1277 and 50366, and on real peers by the tester of the record, a model. All lines stalled for a moment. When one line then began to drop large datagrams, its peer was not suspended, and publishes were `busy`.

**Cause.** Nobody was suspended for being slow while a common stall was remembered, which is about a minute. That keeps saturated machines from suspending each other in turn, but it also excused a fault that never ended.
The same memory took a suspended holder back while it was still slow, as being no worse than the rest.

**Fix.** A common stall excuses only lateness that a stall can explain. A holder is suspended once strikes against it have lasted 12 s without a break, while the other holders have none against each other.
A suspended holder counts as no worse only while the serving ones still have strikes.

**Rejected.** Disregarding the memory whenever the others have no fresh strikes, as the finder proposed. Strikes last 8 s, so machines that stall less often than that would again suspend each other.

**Failed attempt.** The first limit was 8 s and twice the remembered stall. That stall fades, so one new stall of 1.5 s got its holder suspended. The limit now has a floor.

**Cost.** In this case a suspension took 12 s or more, and not the usual 2 to 7 s, until [that was shortened](slow-peer-delays-a-publish-in-seeds.md).

**Test.** `Suspension.AStallOfAllExcusesAnotherStallButNoLastingFault`. Its second half fails without the fix, and its first half failed the first attempt. The rule for taking a holder back has no test of its own.
