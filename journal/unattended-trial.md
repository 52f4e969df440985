# One unattended trial

## The problem

Most mistakes of the [large](sixty-thousand-peers.md) [runs](forty-machines.md) were the operator's. The preload began before the seed had arrived, a new load began before the
network had recovered, spells began seconds apart, machines stopped while others were still checking, and stopped generators took their reports with them.
On 1,000 machines each minute of that costs 33 core-hours. So [one script](../docs/load.md#a-trial-on-many-machines) now decides all of it.

## Keeping step

| option | |
| --- | --- |
| a timetable from one start time | No traffic, but nobody knows how long the seed takes, or whether the last step was healthy. |
| each machine judges by its own answers | A machine sends 150 searches in a step, too few to tell 99% from 97%, and the machines would disagree. |
| marks published as images in the network | They fail just when the verdict matters. |
| machine 0 runs commands on the others | It needs a remote shell, and makes a benchmark a way into the machines. |
| **reports to machine 0, and one verdict back** | Chosen. Machine 0 must survive, but the others keep their reports, and those can be summed up afterwards. |

We built only the last. A request waits at machine 0 for the verdict, so nobody polls, and no report travels during a spell. With 999
members as threads of one process on loopback, each with a main spell's report, summing up took 1.4 s and 240 MiB, and the last member had the
verdict 0.5 s later. Each step therefore begins 1 s after its verdict, and 6 ms more for each machine.

A generator's own report has a histogram for each second and every metric of each peer, which for ten minutes is about 300 KB by our estimate.
Each machine cuts it down to a few histograms and sums. All its reports of a rehearsal took 10 KB.

**One generator runs through both halves of the main spell**, so that images of the calm half are asked for and removed under the faults. Two further generators
send nothing, and read the peers' metrics for a half each. Two generators in a row would have been simpler, but the second would know nothing of the first one's images.

**Repair time cannot end at "no range is short".** Among 60,000 peers, 3% churn an hour is a departure every two seconds, so some range always is.
It ends when the count is back at the most that the calm half saw. That flatters it by the last few ranges.

## The generator's own cost

We suspected that making synthetic images lengthened the waits, since the generator shares two cores with 60 peers. **That guess was wrong.** At 5 searches and 2 publishes a second
it took 4.9 ms of CPU a second, beside the peers' 260, and 59 ms to start. That is 0.65 ms a request, of which making the image is about an eighth,
and it is made ahead of its time. Only peers that have failed are polled.

Its one burst was reading all its peers' metrics at once, on every machine at the same moment, just as counting began. The script spreads that over 3 s.
We could not measure a gain: on a busy machine, two runs without any reading had a p99 of 19 and 86 ms.

## Rehearsal

Twelve machines of six peers ran on loopback addresses. One never started, and one was killed in the faulty half. The others took over the first one's
preload, replaced the second one's copies in 19 s, and found every image that they checked. Peers of 0.4.0 ran single spells, one of which was stopped with SIGTERM and
summed up from the machines' files. A capped line and a partition were not rehearsed.
