# Three holders of one range on bad lines stopped all publishes

**Found by** the tester of the record, a model, and known before from the simulator. Of eight peers, three holders of one range dropped datagrams over 700 bytes. Publishes stayed `busy`, although five sound peers could take over.

**Cause.** Only holders judged each other, and a verdict needed two others that get on well. With three bad lines there is no such pair, which looks like an overload. Two holders behind one bad line also vouched for each other.

**Fix.** While there are strikes between two holders, each times all the range's voters. One holder may then judge alone, on two pieces of evidence: it is on time with two other voters, and the accused tells of strikes
against those same voters. So a broken path between two sound holders convicts neither. Voters on the judge's own machine do not count, or the peers of one large lossy machine would find everybody else late.
A congested holder gives no such verdict, and the lateness must have gone on for 4 s.

**Rejected.** Letting any holder that is on time with the witnesses judge alone, as the finder proposed. It could not tell a bad line from a broken path.
Taking the accused's own congestion as its admission: a holder on a lossy line passes two probes by luck often enough to convict a congested one.

**Failed attempt.** At first only holders free of congestion timed the witnesses, and only with probes. A sound holder whose three team-mates were 0.8 s late had no other path in its meter, took itself for congested, and never looked.
It now sends the witnesses heartbeats in any case. The late ones also stopped counting strikes once all their calls were late, so their stalls count as an admission too.

**A regression.** It made peers with [equal upload limits](equal-upload-limits-suspend-each-other.md) suspend each other six times as often, until that was fixed too.

**Cost.** During a dispute each holder sends each witness a heartbeat a second, and each voter a full datagram every 4 s, or every second while they fail.

**Left on purpose.**

- One slow peer of three, or a second of four, is not suspended. A write needs three copies, so there is nobody to go on with.
- Nobody is suspended by a holder that is itself congested. Copies would add to the overload.

**Not tried.** Three slow *disks* among four holders, since probes touch no disk. A detour around one very lossy path.

**Tests.** `ThreeBadLines`, of whose six cases five failed without the fix, `Suspension.TwoHoldersBehindOneBadLineCannotVouchForEachOther`, which failed too, and
`test_three_holders_on_bad_lines_are_replaced_by_sound_peers` on real peers. The tests of overload in `stress_tests` pass unchanged.
