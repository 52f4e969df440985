# One unattended trial

## The problem

Most mistakes of the [large](sixty-thousand-peers.md) [runs](forty-machines.md) were the operator's. The preload began before the seed had arrived, a new load began before the
network had recovered, spells began seconds apart, machines stopped while others were still checking, and stopped generators took their reports with them.
On 1,000 machines each minute of that costs 33 core-hours. So [one script](#a-trial-on-many-machines) now decides all of it.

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

## Running it

### A trial on many machines

`bench/machines` runs a whole trial unattended, on a [list of hosts](../docs/testing.md#clusters-and-load) with 60 peers each. A machine needs
Python 3.11, the folders `bench` and `scripts`, and `mosaic`, which `MOSAIC_PROGRAM` may name. The clocks must agree to
about a second. Start the same command once on every machine, with its place in the list as `$I`:

```sh
mosaic load seed seed.words --images 24000 --for-peers 2400    # once, for machine 0
PYTHONPATH=scripts:bench python3 -m machines --hosts hosts --index $I --dir /srv/mosaic --out results \
  --secret-file secret --seed-file seed.words --faulted 7,8,9
```

| step | does | lasts |
| --- | --- | --- |
| `floor` | times [bare datagrams and syncs](../docs/testing.md#clusters-and-load): with searches that ask 32, which give the limit, and then with the 35 datagrams a second that a peer may send | `--floor-seconds 20` each |
| `found` | founds the network, and waits until every peer has the seed | |
| `preload` | publishes `--images-each 10` images a peer, no faster than the whole load would | 300 s |
| `idle` | measures the peers without load | `--idle-seconds 20` |
| `rise` | sends a quarter, a half and the whole load, each only if the last was carried | `--rise-seconds 30` each |
| `searches` | sends searches alone, which tells a search's cost from a publish's | the same |
| `sudden`, if `--steps` names it | sends each of `--sudden-shares 1,1,1` after `--rest-seconds 15`, and counts from the first second | the same |
| `main` | sends the highest load carried, with 3% churn an hour and other hot words every 120 s | `--main-seconds 600` |
| `overload`, likewise | sends that load, `--overload 3` times as much for `--overload-seconds 20`, and that load again without a pause. After a rest it measures the idle peers | about 2 minutes |
| `check` | verifies a sample of the preload and of the new images, and every removed one | about 30 s |
| `stop` | stops the peers, also if the trial ends early | |

The whole load is the peers' share of 5,000 searches, 2,000 publishes and 100 removals a second among 60,000. Each **spell** of steady load but a sudden one begins with
`--warm-up 10` seconds that are not counted. A load is **carried** if no answer was wrong, 99% of the searches were complete, and
99% of the publishes were acknowledged within 10 s (`--healthy-share`). After a load that was not, the network rests and must carry
the last good one again, or it gets no more.

**Faults are yours to apply**, in the second half of the main spell. Every machine prints its Unix times ahead, as
`main spell: calm from T, faulty from T to T`. Both halves are counted without the `--faulted` machines, except for wrong answers. Machine 0
must stay, and a partition must heal before the spell ends.

After each step every machine sends a report to machine 0, on the TCP port below that machine's base port (7099 by default), and gets back a verdict and
the time of the next step. They exchange only figures, under a password that derives from the secret, and without encryption. Machine 0 waits
`--patience 120` seconds for a silent machine, and then gives it up. After a spell it waits only 2 s for the slowest tenth, whose figures count once they come. The others take over its part of the preload, but nobody checks the images that it
published later. The trial ends early if over a tenth of the machines fail before the main spell.

| in `--out` | holds |
| --- | --- |
| `summary.txt`, at machine 0 | every figure so far, with `pass` or `MISS` beside each target, and [where the time goes](where-the-time-goes.md). The search p99 may double in the faulty half |
| `summary.json`, at machine 0 | the same table, and the sum and peak of every metric of the peers |
| `machine-I.json.gz` | that machine's own reports, saved after each step and on SIGTERM. `python3 -m machines.summary FOLDER` sums up a collection of these |
| `peers-I-PART.csv.xz` | every metric of each of that machine's peers, for each part of a spell, to three digits |

The exit code is 1 if an answer was wrong or the check failed, and 2 if the trial ended early. A missed target does not change it.
**Repair time** is how long the network stays worse than it ever was in the calm half. Machine 0's peers judge that by the number of ranges that lack
copies, and of peers that are gone and not yet replaced. A request's cost is the difference between two spells, with and without its kind.

`--steps` picks some of the steps, so a network can stand between spells. `--peer-program` runs another version's peers under this
version's generator, with a seed from that version. Peers of 0.4.0 give no repair time.

```sh
trial() { PYTHONPATH=scripts:bench python3 -m machines --hosts hosts --index $I --dir /srv/old --secret-file secret \
  --peer-program old/mosaic "$@"; }
trial --out founding --steps found,preload --seed-file old/seed.words
trial --out triple --steps main --share 3 --main-seconds 40 --churn 0
trial --out ending --steps check,stop
```

To rehearse on one computer, as root, give the trial's options to `machines.rehearsal`. It applies the faults itself: a tenth of the
machines are cut off for 25 s, and in the middle of the faulty half one is lost.

```sh
PYTHONPATH=scripts:bench python3 -m machines.rehearsal --machines 25 --out results --peers 120 --images-each 3
```

### At full density

`python3 -m machines.dense` takes the same options, and fills 10 peers a machine with 6,700 images each. That needs 22 GB of disk on each. The `--faulted` machines kill their own peers, so it needs no other faults.

```sh
PYTHONPATH=scripts:bench python3 -m machines.dense --hosts hosts --index $I --dir /srv/mosaic --out results \
  --secret-file secret --faulted 7,8 --planted COPY_SET
```

| step | does |
| --- | --- |
| `found` | as above. Without a `--seed-file`, machine 0 first trains one |
| `plant` | publishes the photographs of `--planted` from machine 0, and measures their recall alone |
| `preload` | publishes at full speed, in `--stages 4`. It begins none that would end after `--preload-seconds 600`, and goes on with the images so far |
| `tidy` | searches at once, and then waits for the merges to end |
| `recall` | of the photographs, and of `--queries 4000` synthetic images |
| `main` | loses the faulted machines under load, and measures the time and the bytes of the repair |
| `split` | starts the peers again with a `--split-at` that splits the longest list. Under load, two of its holders are lost once 30% is copied |
| `restart` | stops all peers, drops their files from the cache, starts them and searches at once |
| `check` | verifies a sample, and that the lists hold as many postings as were acknowledged, in four copies |

`summary.txt` has the findings and where the time goes, and `details.txt` the other figures. To rehearse it, give `machines.rehearsal` the options `--module machines.dense --cut-share 0 --lost 2`.
