# The long checks after the fixes

Run by the lead, a model, while fixes were still landing. So each row is of its own commit, and none is of the last.

## The promise check

| peers | run | commit | cores | verdict |
| --- | --- | --- | --- | --- |
| 3, 5, 12 | `long --seed 57`, all five networks at once | 7b15b5b | 10, about 90% busy | none: they were starved. 3 and 5 never got 20 publishes in a row after a fault, nor 12 beside a machine that lost large packets |
| 32, 104 | the same run | 7b15b5b | the same | every promise kept, though starved |
| 5 | its seed of that run | 7b15b5b | 10, a third busy, and a build at idle priority | every promise kept |
| 3 | likewise | 7b15b5b | 10, a third busy | **failed:** after a dead peer had been replaced, a pause of another stopped writes although a newcomer had joined. A fix had made the three voters decide only together. Mended in f38cbbd |
| 3, 12 | likewise | 75f81aa | 12 for four or five networks, 45 to 95% busy | every promise kept |
| 5 | its seed of `long --seed 91 --disks` | 75f81aa | the same | every promise kept |
| 20 | `machines --seed 91 --rate 30`, on ten namespaces | 75f81aa | the same | every promise kept |

**A wrong guess:** that ten cores would carry all five networks. A publish took 0.4 s from the first second, and took half of that or less once the same network ran alone.
The starved run also hid the real failure, since it ended before that fault. A network takes up to four cores, so give `long` twenty.

## Seeds

| seeds | commit | failed |
| --- | --- | --- |
| 1,259 from 400001 | 70e7f80 | none |
| 214 from 410001, `--wide` | 70e7f80 | 410030, a range stuck at three copies after a `recover`, which passes since f668f13 but was not traced. 410192 and 410207, see below |
| 97 from 420001, `--wide --uneven` | 70e7f80 | 420040 and 420080 passed the limit of 300 s of CPU. They have 100 peers, and the first passes with 1,000 s |
| some from 430001, `--wide` | 0f5ffee | [430082](bugs/slow-peer-delays-a-publish-in-seeds.md) on progress. 430084, 430107, 430111 and 430126, see below |

None lost a write or gave a wrong answer. The six others all end alike: three peers are left, one dies, and newcomers are not admitted. That is how [three leftover voters](bugs/second-of-four-stops.md) show,
though we did not check in each that a fourth had died before. At two in a hundred wide seeds it is no rare state.

## Sanitizers

| sanitizer | commit | ran | result |
| --- | --- | --- | --- |
| address and undefined behaviour | 268c120 | the C++ suites but `dht`, and about a third of the Python tests before they starved | no report. Seed 40, of 100 peers, passed its limit of CPU time, which fails `make sanitize` |
| thread | 70e7f80 | `runtime`, `app`, `tests/http`, and most of `tests/end_to_end` before it starved | [a write to freed memory](bugs/cluster-up-saves-a-bad-option.md), and no race. Some tests failed in that run, and were not traced one by one. With the fix, `tests/http` passed with no report |
