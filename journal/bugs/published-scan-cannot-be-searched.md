# A large scan was published, but a search with the same file was refused

**Found by** the tester of inputs, a model.

**How it showed.** A progressive JPEG of 17,000 x 14,000 pixels, with panels, was published. A search with it always got 413.

**Cause.** A search decodes the file a second time, in more detail, for its views. That passed the limit on memory, and its refusal threw
away the features that were already made.

**Fix.** If the second reading is refused, the views are cut from the detail that there is. That alone, the tester's fix, misses a process
that the views drive into the limit on time, or into an abort for memory. So a search's answer is first written without views, and
counts if the process then ends in either way.

**Cost.** One more serialization for each search by a picture file. A search that loses its views did not say so, [until later](lost-views-went-unreported.md).

**Test.** `Extractor.SearchesWithoutTheViewsThatPassALimit`, which failed without the first answer. The case of memory needs 3 GB, and is
shown by the tester's script.
