# A peer whose path had become longer refused publishes for minutes

**Found by** the tester of the fixes to overload, a model. 9d7d5af has it too.

**How it showed.** The path to one of four peers grew by 110 ms each way, and lost nothing. From 10 to 14 s later, a quarter or more of that peer's two publishes a second were `busy`. It had not ended after 200 s.

**Cause.** A steady rise in round trips is either a longer path or a full queue, and the peer tells them apart by whether its retry account runs short. But resends cost the same whether or not anything was lost.
A first holder keeps a write for a round trip of its own, which the caller does not allow for, so on long paths each publish causes about three needless resends. Those are normally rewarded as rescues, but not while round trips are longer than usual.
So the account ran short, the door closed, and the usual round trip stopped adjusting, which kept all of it going.

**Fix.** A resend is paid back if the answer shows that the first try was only late: a receipt for the whole request, or a reply that left before the resend arrived.
That holds only while nothing but steadily longer round trips, by under 250 ms, speaks of a queue. It does not depend on this peer's account, so one that has run short can recover. If most peers run short at once, their reports still stop it. A tester later showed that, and a gap for one peer too; [both are open](longer-paths-still-refuse-publishes.md).

**Rejected, by reasoning.**
- Rewarding every rescue on such a path. A queue that overflows is steady too, and would never close the door.
- Paying back every needless resend. In an overload most resends are needless, and the account is there to bound them.
- Waiting a round trip longer for each write. Each real loss would cost that much more, and slow syncs would bring the bug back.

**A wrong guess** was in the test of the other side. With a quarter of all datagrams lost, heartbeats included, the door stayed open. The test now loses only writes.

**A first form failed `TwelvePeers.ThreeTimesCapacity`,** with service back after 5.4 s, although a trace showed that the new rule never applied there. It read the clock once more for each resend, and the simulator charges for each reading.
The fix now makes no such extra reading. So that row is sensitive to chance: without any fix, service took 0.9 to 4.8 s on seeds 1 to 5, and 33 s on seed 6. We did not look for the cause of that.

**Cost.** A full line may be noticed a little later. In `line_overload_10` among 12 peers, on seeds 2 to 5, goodput was 58 to 68 requests a second before and 62 to 69 after, and service was back within 1.1 s in both.
Seed 4 misses the 80% either way, with 74% and 78%. The needless resends remain, one datagram each. A path that becomes longer and also loses much still counts as a queue. No format or protocol changes.

**Tests.** We saw `LongerPath.ResendsOfWhatWasOnlyLateAreNoSignOfAQueue` fail without the fix. `LongerPath.ThatAlsoLosesMuchIsAQueueThatOverflows` passes with and without it.
The tester's case on real peers is in `tests/system/test_slow_lines.py`, and failed for the tester in 4 runs of 4.
