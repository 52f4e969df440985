# The commands deleted a cache of 256 MiB

**Found by** the tester of the clients, a model. It measured 566 bytes for each publish of a file, so some 474,000 reach that size.

**How it showed.** Without a word, the next sync published the rescan of a removed picture, and gave another rescan a second listing without its title.

**Cause.** The bound dates from when the cache only saved work. It now holds a past that cannot be made again.

**Fix.** The commands never delete it.

**Tests.** `tests/system/test_large_cache.py` is the tester's case, with a cache that is padded. It failed without the fix.

**Cost.** The file is never compacted, and each `publish` loads all of it. So its disk, and the command's memory and start, grow without a bound. The tester of the clients' fixes, a model, measured 41 s and 640 MiB for a sync of three files with a made-up cache of 245 MiB, on busy cores.
