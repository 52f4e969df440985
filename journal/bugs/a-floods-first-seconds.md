# A sudden flood at all peers costs its first seconds (open)

**Found by** the simulator's rows among 360 peers, after [the pressure](../pressure.md) had ended the lasting collapse.

**How it shows.** The load jumps to ten times capacity, at all peers in the same moment.

| flood | what happens |
| --- | --- |
| searches, `overload_10 --seconds 12` | 17 searches complete in the first 3 s. From the fifth second about 205 a second do, of a peak of 218. The whole flood keeps 71%. |
| publishes, `publish_flood` | One at each peer gets in within a second, which is 3 s of work. Many miss their deadline, and holders on the busiest machines are suspended. Four seeds kept 52 to 108% of the peak, and service was back after 5.5 to 7.6 s. |

**Cause.** At ten times capacity a peer gets only three or four requests a second, so it cannot tell its first ones from chance. Whatever tells it of the others must cross the queues that they have made.

**Rejected, on paper.** A limit on how fast the whole network's load may grow would refuse honest bursts on strong machines, and one bulk client would shut every other user out for a second or two.
Letting requests wait for half a second without refusing them only puts the same flood off.

**With [the door that reads ages](../door-by-age.md)** a flood on lines gets in for a third to two thirds of a second, and 3 to 5 s then go on draining it. A search's first messages are a small part of its cost, so the queue shows less than has been let in.
Over a flood of 15 s, 120 peers keep 68 to 82% of their peak, or 33 to 44 requests a second. The door before kept 134% of its peak, but that was 22 a second.

**Traced on starved machines.** The ages show a queue 150 ms after the step, and it grows by 0.6 s a second. The door sheds half from 240 ms of queue, so 450 to 500 ms of the flood get in.
Extrapolating a growing queue by three or eight periods let in as much on three seeds, since its growth is too noisy from one period to the next. A door that shuts at 60 ms would halve it, but would also refuse searches after the stalls of real hosts. That was not built.

**With [a wait at the first sign](../first-sign-of-a-flood.md)** 120 to 300 ms of a flood on lines get in, and service is back within 5 s of its end. The whole flood still keeps under 80% of the peak on about half of the seeds.

On starved machines that varies widely. Over five seeds the flood kept 58 to 92% before [the cures for starved hosts](../starved-hosts.md), and 53 to 116% after. Service was back after 2.6 to 3.7 s in nine of those ten runs, and after 5.6 s in one.

**Test.** `Teams.TenTimesWhatTheLinesCarry` and `StarvedMachines.TenTimesWhatTheyBear` are expected failures. `Hubs.TenTimesThePublishesThatTheyCarry` is an expected failure. It fails for real below 40% of the peak.
