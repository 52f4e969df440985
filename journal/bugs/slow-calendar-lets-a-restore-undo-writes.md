# With a slow calendar, a restore undid writes that were made after `recover`

**Found by** the tester of the operator's tools, a model.

**How it showed.** At a peer whose date was an hour behind, lost listings were removed, retitled or replaced. Restoring the earlier backup undid all of that.

**Cause.** A new stamp was raised only above the record's, and the record was lost.

**Fix.** In a rebuilt range, publishes, replacements and removals also outrank the stamp of the listing's catalogue entry.

**Still open:** a removal by id alone, of a lost listing that has a name. The catalogue is sharded by name, so finding its entries by id means reading all of it for each removal.
The rebuilt range would have to be told its lost listings' names and stamps, which is a new kind of entry, and so needs level 2.

**Cost.** Only after a recovery: one read for a removal in a rebuilt range, and two for each lost listing that is replaced.

**Test.** `LostRecordAndSlowCalendar.*`.
