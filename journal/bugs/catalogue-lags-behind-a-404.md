# The catalogue lists a name for seconds after its removal has answered 404

**Open.** Version 0.5.0 has it too.

**Found by** the tester of the core, a model, on real peers.

**How it shows.** The first holder of a name's catalogue cannot reach the other three for about 1.5 s. A removal by name with a deadline of 600 ms is `busy`. Its repeat at that holder is 404, and another holder still lists the name, in a page that is not `partial`.
It hit 5 to 7 of 100 names in each of three runs. The record's tombstone is saved by then, and the entry follows once the cut ends.

**Cause.** The removal's entry is only at the first holder, where it closes the name's intent (`label_to_show`). So the repeat finds nothing to remove, and writes nothing.

**No fix was tried.** It was found in the last hour before 0.6.0.

| option | why it is not small |
| --- | --- |
| Remove the name's ended images again | That gives their endings new versions, and turns replacements into removals |
| Save the closing entries again at their versions, before a 404 | It is the one to try. But every 404 of a name that was once used then needs a write, for each image that it ever had, and is `busy` where none can be saved |

**Test.** `RemovalByName.ThatFindsNothingLeftIsFinalAtEveryHolderOfTheCatalogue` expects the failure.
