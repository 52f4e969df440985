# After a `recover` of hundreds of ranges, the refill did not end

**Found by** the tester of large networks, a model, on real peers.

**How it showed.** A network with 512 ranges and 50 images had shrunk to five peers, of which four were recovered. Six minutes later no range was whole, every search was `partial` or `busy`, and the peers had used 1,100 s of CPU.

**Cause.** Each rebuilt range asks every range, for each of five steps. That made 262,144 entries with a route each for one round of a step, and as many jobs, where a peer had room for 4,096 of all steps together.
Each question that found the table full also scanned it.

| option | outcome |
| --- | --- |
| Only limit that scan | Tried. No range was whole after 150 s. |
| One job for all of a peer's rebuilt ranges | One range with a full disk would hold up the others. |
| **One entry for all of them, with a reply for each** | Chosen. It needs level 2, since an older peer would answer only the first. |

**Fix.** Besides that, a range with nothing to read says `done` without a job, and each step has its own table. Askers pause until a common beat, so that they stay together.
A pass of the last step also takes as many ranges as make a sixteenth of the ring. It took one every 10 ms, which by arithmetic is 11 minutes a sweep.

| real peers, 512 ranges, one run each | all were whole within | CPU since their start | memory |
| --- | --- | --- | --- |
| 50 images | 6 s | 19 s | 40 MB |
| 1,500 images, so that few ranges are empty | 43 s | 54 s | 40 MB |

**What remains.** There is still a small job for each pair of a rebuilt range and a range with data. At level 1 each also has its own entry.

**Cost.** A question waits 10 ms for others.

**Test.** `RecoveryOfHundredsOfRanges.EndsAtAFewSurvivors` takes under half a minute. Without joint requests and the answer of empty ranges, we stopped it after six minutes.
