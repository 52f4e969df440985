# Holders that restarted on full disks dropped the only copies outside one machine

**Found by** a tester of [the fix for full holders that never made way](full-fillers-never-make-way.md), a model. That fix widened an older gap, which had needed a write.

**How it showed.** Four peers shared a machine, and two had one each. Those two restarted on full disks, resigned after 6 s and discarded their copies. Losing the large machine then lost all 60 images, in 5 of 5 runs.

**Cause.** The last holder outside one machine could resign if it was filling and could not sync, since it was taken to have no copy. But a restarted holder is filling too.

**Fix.** It stays if it has restarted and stores anything of the range.

**A failed attempt** asked only whether it stores anything. A newcomer that had taken one deletion then stayed too, and `Spread.DeletionsReachASecondMachine…` failed. A second took `intact` for a sign of no restart, which it is not.

**Cost.** Writes to such a range wait for room at that peer, or for another machine. A newcomer that restarts in the middle of its fill stays too. That was not measured.

**Test.** `test_losing_one_machine_of_three_loses_nothing_after_the_others_restart_full`, which failed for the tester before the fix. No tester has tried the fix.
