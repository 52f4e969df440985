# Sound peers refused publishes beside one machine on a thin line (open)

**Found by** CI at e7cfd02e, as `mosaic-simulate --seed 17`. Three of seven peers shared a machine that could send 16 kB a second. All three were suspended within 2 s.
But 23 s later two sound peers refused three publishes at once, as overloaded, within 2 s. Nothing was lost or wrong.

**Cause: traced only to the door.** Each of those publishes lost its lot against `Pressure::on_publishes`, under a pressure that had lasted. A word had just been striped. We did not find whose reports raised the pressure.
[An earlier bug](witness-reports-a-slow-machines-queue.md) looked the same.

**No fix was tried,** and there is no expected failure: the seed draws other faults since 81b6007f, and we found no other seed for it.
