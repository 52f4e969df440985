# A restore in a busy network reports too few listings

**Found by** the checker, a model, in tracing `test_a_restore_undoes_a_mistake_and_no_later_write[a death]`, which had failed once in seven runs on a loaded machine.
It passed 34 of 34 runs on five cores. With 24 networks on one core at idle priority it failed 12 of 12: `--bring-back` reported 0 to 24 of its 30 listings.
That first failure's output is lost, so I cannot tell that it was the same.

**Cost.** Only the counts. In 12 more such runs that looked at the data first, all 40 images were found and no removed one was.

**Cause.** A try can save a listing and then run out of time while its postings are written. The next try finds nothing to take, and only that one's answer is counted.
The peer repeats its call to the holder, and the command repeats its request.

**Not fixed.** I tried counting a listing whenever the peer had read it as removed, which covers the first kind of repeat. Four of six runs still failed, against six of six.
A whole fix needs a repeated request to recognise its own earlier work, or the command to say "at least".

**Test.** `Restore.WouldCountWhatABusyTryHasBroughtBack` is an expected failure.
