# A publish that a full holder refused erased the acknowledged thumbnail

**Found by** the tester of the clients' records, a model. Build 9d7d5af has it too.

**How it showed.** A small image was published again with another thumbnail while its first holder was at `--max-disk`, and got `busy`. Afterwards its listing had neither thumbnail: 10 and 5 of 24 images in two runs.

**Cause.** A full store took a key's entries up to the first large value. So it took the new listing without its thumbnail, which hid the old one, and a fill spread that listing. A summary could be taken without its body in the same way.

**Fix.** Under a key for which a batch has a new large value, the store takes all entries if it has any room at the first, and otherwise none. That holds at every holder, and for each page of a fill.

**A first attempt** refused the key if the room would end inside it. By reading, a store with a little room left would then have refused writes, and been taken for failing instead of full.

**Cost.** A store that has less room than a batch looks its large values up twice, and can pass its mark by one batch instead of one value. Not measured. Records that are torn already stay so until they are published again.

**Tests.** `StoreLimit.StopsGrowthButNotRemovals` and `test_a_publish_that_a_full_first_holder_refuses_leaves_the_thumbnail`. I saw both fail without the fix.
Two tests of `Leftovers` had a full disk tear a record for them. They now store such a record themselves, and check the same.
