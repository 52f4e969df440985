# Review: sanitizers, library contracts and a newcomer's read

Done once the parts worked together, by someone who had written none of them.

## The code against what it relies on

| mismatch | how it showed | now |
| --- | --- | --- |
| Beast's header and body limits cover neither a chunk's first line nor the trailer, and it throws on a field of 64 KiB | a 70,000-byte trailer aborted the server, and a 1 MiB chunk extension was buffered whole. A refused request's body is read too, so no token was needed | the read buffer is limited to 60 KiB, and the answer is 400. Chunks count against the body limit as they are announced |
| a read error on a mapped file is only SIGBUS | truncating a mapped file ended the process without a word | a handler names the file, and the signal then ends the process |
| a power cut may keep a later unsynced frame and lose an earlier one | no test needed the sync before a manifest | a test and a mutation. Without the sync, a manifest drops a list whose ending entry is lost |
| `sodium_init` must precede other calls | by reading: only peers called it | `main` does |
| an empty `XDG_CACHE_HOME` means unset | by reading: the cache went to `./mosaic` | one function serves the cache and the configuration |
| shadow memory counts against `RLIMIT_DATA` | a sanitized extractor cannot run under the limit | sanitized builds go without it, and skip its one test |

The fuzzer had not found the trailer, because it feeds our parsers and not the connection.

For SIGBUS, two other options were considered and not built. Mapping zeros over the bad page would keep the peer up, but
the page could turn to zeros between its checksum and its use. Deleting the file would let a restart heal itself, but a
loose cable would then destroy a good copy.

Read, with nothing to change:

- **Disk.** A new file's name is synced with its folder, a replacement is synced before and after its rename, a failed
  sync is remembered, and a start syncs what an earlier run left.
- **UDP.** 46 segments of 1,400 bytes are within the kernel's 64 segments and 65,507 bytes, and a refused burst is sent
  singly. Asio re-arms its edge-triggered wait, so stopping after 32 batches strands nothing.
- **Clocks.** Leases use `CLOCK_BOOTTIME`. A step of the calendar only misstates the queue delay of datagrams that are
  in the socket at that moment.
- **Cipher.** There is a key for each direction between two incarnations, and a counter that forgetting never lowers.
  Hellos draw 63 random bits from the other half of the nonces. A virtual machine cloned from a snapshot of its memory
  could repeat nonces within one 8 s era.
- **Children.** The extractor inherits no environment and no other file. Its largest answer, about 150 KiB, fits a packet
  socket's default buffer.
- **libvips and `.npy`.** Loaders are allowed by name, and sizes are checked from the header. Versions 1 to 3, both byte
  orders and Fortran order are read.

## Sanitizers

`make sanitize` runs the C++ tests and the tests on real processes, except the package's.

They found nothing in `src/`. The ten C++ suites, 60 simulator seeds among them, ran under both presets, and so did the
tests on real processes. On a crowded machine each preset took about 20 minutes with four jobs.

| report | cause | now |
| --- | --- | --- |
| use after free, under both | a test helper looped over a member of a destroyed `optional` | fixed; no other range loop has that shape |
| 88 races for one picture | GLib's locks are invisible to the thread sanitizer | calls from uninstrumented libraries are ignored in the extractor, so libvips itself is unchecked |
| 2,336 bytes leaked | libx265, with which the tests make HEIC pictures | suppressed |

In the first round one test failed under both, with no report: it waited in vain for five splits. That version of it
expected more splits than the default policy makes, and had been rewritten meanwhile. The rewritten one passes under both.

## The tree

- No include pointed upward. `make lint` now checks that, from the layers that CMake declares.
- A search for repeated lines gave 84 pairs, nearly all lists of constants, schemas or retired experiments. The real twins
  were found by reading and by comparing names: the awaitable for Asio, the user's folders, the instruction sets,
  `bad_request` (three times) and three constants.
- Deleted for want of a caller: `list_routes`, `peers_on_this_machine`, `scan_kind`, two counters and a CMake fallback.
- The examples in the README and in the pages on commands, HTTP, Python, load, vocabulary and running a peer ran on
  loopback, with other ports and smaller loads. Those that need systemd or several machines were not run.
