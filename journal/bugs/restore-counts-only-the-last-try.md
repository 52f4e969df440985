# A restore in a busy network reported too few listings

**Found by** the checker, a model, in tracing `test_a_restore_undoes_a_mistake_and_no_later_write[a death]`, which had failed once in seven runs on a loaded machine.
It passed 34 of 34 runs on five cores. With 24 networks on one core at idle priority it failed 12 of 12: `--bring-back` reported 0 to 24 of its 30 listings.
That first failure's output is lost, so I cannot tell that it was the same.

**Cost.** Only the counts. In 12 more such runs that looked at the data first, all 40 images were found and no removed one was.

**Cause.** A try can save a listing and then run out of time while its postings are written. The next try finds nothing to take, and only that one's answer was counted.
The peer repeats its call to the holder, and the command repeats its request.

| option | verdict |
| --- | --- |
| Count a listing whenever the peer has read it as removed | Tried. It covers only the peer's repeats. Four of six runs still failed, against six of six. |
| Say "at least", as `remove` does | Free, but "brought back at least 0" of 30 helps nobody. |
| Let the holder or the peer remember each request's work | It needs ids and a bounded memory, and is wrong again after a restart, a new first holder, or behind a proxy. |
| Count by a dry run before each write | **Chosen.** A read can be repeated freely, so the count is exact with no state. Each item travels twice to its first holder, and up to four times with `--bring-back`. |

A removal is in two items, its record's and its catalogue's. So the command takes one image's items in turn, or both dry runs would count it.

**Other counts.** `remove` and Python's `remove` already say `at_least` after a repeat. `publish` counts from its plan, and `words --import` from its file.
`recover` now says "at least" after a lost answer, and so does the log line of a hand-in.

**Tests.** `test_a_restore_counts_what_its_busy_tries_saved` answers `busy` to each first try after it took effect. `Restore.ADryRunCountsAllHoweverEarlyItsFirstTryEnded` covers the peer's side.
