# Review: sanitizers, library contracts and a newcomer's read

Done once the parts worked together, by a model that had written none of them.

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

### A second reading

It went to the paths of failure, and ran each doubt against the kernel or the library. Every fix has a test.

| mismatch | how it showed | now |
| --- | --- | --- |
| after a failed sync, Linux keeps the unwritten pages cached and marks them clean | on ext4 over a loop device with no room, the next run read 1 MiB that was not on the device, and its own sync succeeded. A restarted holder would have counted that as its copy | the file is written again, so the next sync saves it or fails. Starts do the same |
| a new folder's name is durable only once its parent is synced | of `a/b/c`, only `c`'s name was. For the folder of the publisher's key, not even that | one function makes folders and syncs each name |
| connections and files share one limit, and only its soft part can be raised | with 512 files, 600 idle clients left the store unable to start a log. It reported a failing disk, and 3 peers took no more writes | connections leave 512 files, or half |
| NumPy reads the shapes that Python 2 wrote, such as `(300L, 128L)`, and any white space | refused as damaged | read |
| libvips takes the grey and the alpha of a floating-point TIFF to run to 255 | of 46 rare kinds of file, two valid ones were refused as blank | grey is read, and alpha is a stated limit |

The usual advice after a failed sync is to drop the cached pages, and we built that first. It was worse: ext4 then
answers reads of the lost part with an error, which is SIGBUS on a mapping, so the peer could not have started again.
Cutting the file back to its last synced length was not built, because a start does not know that length.

A timer sleeps on a clock that stops in a suspend, so it can be late by the rest of its wait. That is harmless: a lease
is checked against `CLOCK_BOOTTIME` when it is used. A second look at UDP, the nonces and Beast found nothing new.

### A third reading

It covered what had changed since 0.2.0: gossip's links and budgets, detours, write windows, cold reads (`mincore`,
`madvise`) and the backlog of disk changes. It found no mismatch with the kernel or a library.

| finding | now |
| --- | --- |
| secret, token and key files were read with `>>`, so only their first word counted | a second word is refused. Taking the whole file was rejected: a new machine would have derived another network's key from the same file, and only timed out |
| so was a host's region, and `us east` and `us west` were one | refused |
| the mutation `old-fill-counts` was noticed only by tests of other rules | it has a test of its own |
| nothing told when a change had made a mutation inapplicable | `make lint` does |

A manifest was saved again in 47 ways, as spreadsheets and editors do. None was misread: 38 gave the same result, 6 differed
as their contents did, and 3 were refused with the cause.

### A fourth reading

It found nothing to fix. It covered hubs, trials, the writer, the replicator, filling, detours, leases, lateness,
resignations, the balancer, the door, the transport, packing and a search's run, for lost writes, references that outlive
a suspension, and tables without a bound. Against their libraries it covered the patient socket (`SO_REUSEPORT` and its
filter), the sized `delete`, libgcrypt's OCB, the padding of logs, and the readers of BMP, JPEG, PNG and JPEG XL.
The readers of TIFF and JPEG 2000 were not read.

It missed a crash that seed 30273 found: a trial with hundreds of batches of an old epoch drew a configuration for each,
and the reply outgrew a message.

One thing grows slowly: a peer keeps a replica and a note for every range in which it ever had a seat, and visits them
all each second. Seats are mostly near its own id, so that should stay small, but no run has been long enough to tell.

## Tests that were changed after they failed

The rule is to fix the system. A test that is itself wrong is replaced by one as strict, and judged by a model that did
not write the change. Four changes had gone without that, and each had lost something.

| commit | was the old test wrong? | was the new one as strict? | now |
| --- | --- | --- | --- |
| 7d53c74: a write that its client gave up on may override a later one | yes. A request that is still on its way overlaps the removal, and the promises bind only writes that were answered | no. Such a write counted as running for ever, so promise 3 was never again checked for its listing | the client closes only its sending half, and hears the answer. The write ends then, and the removal is repeated. A write with no answer is itself a violation, unless a machine was lost |
| dd3345d: the last audit may be a 404 | in part. It judged an audit that the wait had not finished with | no. Any read may go to another holder, so one 404 still ended the wait, and now it also erased an audit with no copies | each peer's last audit is judged, and they must agree. An image with a write in doubt is audited at up to 8 peers, and 40 times over once it has looked wrong |
| 97bb76f: 10,000 images at `--split-at 30000` | yes. Nothing promises five splits by default | no. No test was left of that size with the defaults | both run, and the default must split at least once |
| 6af5def: "one decision" ignores the widths of ranges | yes. A peer may know one half of a split, and the other only as part of the old range | no. An epoch that split at one peer and not at another passed | widths must be equal unless the peer marks its part as outdated, and every overlapping decision is compared |
| ac02bac: the check of postings waits for the repair of damage that it finds first | yes. It counted injected damage as a loss in the instant of finding it | yes. Six more losses were tried, before, during and after the repair, and all were reported | unchanged. It cannot see a silent loss in the very word and holder that is damaged, which the repair heals too |
| 68adec7: the read-back repeats a refused request while its first pass goes on | yes. After a first pass of over 120 s it repeated nothing | no. Each request was repeated alone, so a network that refused half of all audits for good passed 200 of 200 trials | a whole round must have no refusal. What remains looser is that a refusal is repeated for 10 s even past the limit |

The restored checks have cases that must fail, in `tests/promises/test_checks.py` and `one_decision_test.cpp`. The
former judge gets four of the new cases wrong.

The review found two faults of the system, neither a lost write nor a wrong answer:

- **Holders could disagree for 6 hours.** They compare 30 s after their first holder dies, but a split or one failed
  pull cancelled that. This was found by asking what the 404 of dd3345d could hide. The time now travels with the
  holding, and a failed comparison is repeated.
- **A range could stay busy for good after two deaths.** Only holders suspected holders. Lost heartbeats and offers had
  shrunk a range to one, and when it died six witnesses did nothing, though the dropped holders still had the data.
  The fix above shifted the timing of seed 45 into this. A witness now acts when it has heard no holder for 30 s.

### The changes since 2777c12

Each old form was put back and run against the new code, where it still compiled. No test is disabled: the four that were
are on again with their limits. The skipped ones each need root, a real disk or a build without sanitizers.

| change | was the old test wrong? | was the new one as strict? | now |
| --- | --- | --- | --- |
| 7481a88: "traffic is calm" takes the mean of the rest, and not every 5 s | no. All five rows that use it pass the old form | no. 30 calm seconds excused a relapse to 2.4 times the calm in the last 5 | restored |
| 7481a88: the backlog of 400 writes waits inside the handler, and not for the thread | no, it passes | it tests another queue | both run |
| 7481a88: writes are refused after a queue of 1 s, and not of 3 s | no, it passes | it tests an earlier moment | restored |
| 7481a88: a new test of full lines leaves out the goodput | | no. The row had 79.2% of the peak, and needs 80% | the door was changed (77d8116), and the test requires it |
| 1934466: `lost_and_capped` loses 2 machines of 40, and not of 20 | in part. A tenth is a mass outage, whose repairs may wait 75 s, and the row looked after 60 | no. Nothing was left of a mass outage beside a capped machine | both run, the old one for 90 s. It has 43 unrepaired ranges after 60 s, and none after 90 |
| e17ea5d: that row only notes its search p99 and its busiest peer's reads | | no. Two lost machines are allowed twice the calm p99, and twice the mean | the p99 is required, and is 1.23 and 1.83. So are the publishes from the first second. The reads were 2.18 and 1.90, and are still only noted |
| 06ef497: further words gain 10% over twenty edits, and not 20% on one | yes. The one edit passed by one descriptor, and twenty gave 17% even then | for what searches do, yes: a new line requires 20% of the planned lookups. No page promises either figure | unchanged |
| 241beda: borders are avoided among 20 further lookups, and not 12 | | stricter: 18 of 20 must go to new descriptors, against 9 of 12 | unchanged |
| 75b3227: the closer look gets 60 s, and not 2 s | yes. It timed real processes, and a deadline promises an answer, not a complete one | yes for what is found. The fault behind it was fixed, and has its own test | unchanged |
| 4a809c6: in tests of health a publish that must succeed gets 10 s, and not 3 s | yes. 3 s is less than any page promises | yes. The simulator requires 5 s, and the refusals keep their 3 s | unchanged |
| 0a81b50: two dead holders are replaced within 26 s, and not 11 s | yes, since a silent holder is replaced after 15 to 25 s | yes. At 10 s it requires three copies and a write within 1 s | unchanged |
| 325cf9f: a leaver's range is copied gently while reads cost 100 µs, and not 300 | its author found that 300 µs had a holder suspended in 7 of 16 seeds, and then hurrying is right. That was not repeated | stricter: a shorter queue must slow the copy to 0.7 of one holder's time, against 0.5 | unchanged |
| a resignation is read from the proposal, and not from its value | it followed the format | yes, and two new tests and two mutations cover asking for one | unchanged |

The other changes follow a renamed interface or a constant, or require more.

### A removal beside a slow disk (b80405f)

The old test was wrong: traced each second, the slow holder is suspended and answers no reads before any posting is deleted, no
search in 200 s returns the image, and its 20 postings go when it is replaced at 125 s, or 3 s after its disk recovers at 40 s.
The two new tests keep the check of the fence, which `fence-not-awaited` fails in both, and the limit of 40 s for all but a holder
that stays suspended. `docs/security.md` promised deletion "within seconds" without that exception, and now names it.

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

The latest run had no report either: the C++ suites at `5ddd0ac`, and the tests on real processes at `b5c541b`. But under the
thread sanitizer the short promise check failed its read-back, at a load average of 200 to 250 that our own jobs had caused.
At rest its five peers refused 17% of searches as overloaded, so 364 images never had a round without a refusal. No answer was
wrong, and every answered audit of a live image had 4 copies. Starvation is likely, but the test was not repeated on a quiet machine.

### After the DHT was reshaped

At `340ba5c`, on four cores, neither sanitizer reported anything. The run was cut short for time, and later commits were not in it.

| | address and undefined behaviour | thread |
| --- | --- | --- |
| C++ suites | all, with the 60 seeds, but only 86 of the 207 tests of `dht` and 7 stress rows | `runtime` |
| real processes | the short promise check, HTTP, the page, released data, and the end-to-end tests but those below | the short promise check, HTTP, the demo, the closer look and collections |
| not run | the package, the loads of sixteen peers, load checks, machines and the promise check's disks | the rest |

The short promise check passed under both with the cores nearly to itself. A first try under the address sanitizer shared them with eight
busy processes, and failed: the door refused most publishes as overloaded, so 20 in a row were never saved. No answer was wrong.

That check once failed with `pytest -n 2` on two cores. One repeat passed, so the cause is not known. Without `--dist loadfile`,
each worker runs the module's fixture, so two networks share the cores. `make test` does not do that.

## The tree

- No include pointed upward. `make lint` now checks that, from the layers that CMake declares.
- A search for repeated lines gave 84 pairs, nearly all lists of constants, schemas or retired experiments. The real twins
  were found by reading and by comparing names: the awaitable for Asio, the user's folders, the instruction sets,
  `bad_request` (three times) and three constants.
- Deleted for want of a caller: `list_routes`, `peers_on_this_machine`, `scan_kind`, two counters and a CMake fallback.
- A second pass deleted `Disk::read`, which only tests called. It merged the raising of the limit on files, the making
  of private folders, and the set-up of three experiments on cells. The other repeated lines are alike only in shape.
- The examples in the README and in the pages on commands, HTTP, Python, load, vocabulary and running a peer ran on
  loopback, with other ports and smaller loads. Those that need systemd or several machines were not run.
