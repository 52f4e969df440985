# A guest's publishes waited for a deputy with a low `--max-upload`

Sending a guest's postings through a holder caused it. Before that, a guest could delete others' postings.

**Found by** the tester of the security fixes, a model. With one of five holders capped, the slowest publish took about 4 s in place of 0.2. At 30 kB a second, some ran out of time in 3 of 5 runs.

**Cause.** A guest chose any of the record's holders, which then sent all the postings under its own limit.

**Fix.** A holder whose limit is under 1 MiB a second answers "ask another". The guest asks each holder once, and then says that nobody else has taken the errand, after which any serves it. With three publishes at a time and one of five holders at 30 kB a second, the slowest took 9.1 and 10 s before, and 0.5 and 0.4 s after.

We did not try asking a second holder after half a second. The first would go on sending, and an overload would double every errand.

**Still open.** A holder on a thin line without `--max-upload` does not know that it is slow, so guests wait for it until it is suspended. A capped first holder still passes on its ranges' writes, for guests as for anyone.

**Test.** `GuestWrites.AHolderWithALowUploadLimitLeavesThePostingsToOthers`, and `PostingsAreSavedThoughAllHoldersHaveLowUploadLimits` for the last resort.

**Cost.** The errand has 8 bytes more, at level 2 only. Each holder that declines costs the guest's publish 100 ms, or a round trip if that is longer.
