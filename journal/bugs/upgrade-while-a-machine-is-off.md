# An upgrade while one of three machines is off sets no floor

**What happened.** A network of 5, 1 and 1 peers was upgraded while one small machine was off. When the other went too, the large one saved writes alone.
Only runs that answer together set [the floor](../floor.md), and three never had.

**What the old disks know.** If the machine went off with the others, the configurations still name it. If it had been off for 20 s before, it has lost its seat, and
only its address is left, in each peer's file of addresses.

| option | why it lost |
| --- | --- |
| Count the labels in the old configuration | Each container had a label of its own, so four on one host would save no write. And a machine that was off before is not in it. |
| Give every upgraded network of two machines a floor | A server with one laptop would stop each night, and nothing says that it ever had a third. |
| Look at the proposer's own addresses | It may have joined after the machine went off. |
| **Count the new labels of those that answer, and add what the old disks know of the others** | Chosen. |

**The fix.** A configuration says whether its release knew floors. If not, each member adds its saved addresses to its reply to the survey. A silent member counts if no member
that answers shared its old label. An address at which nobody knows a live peer counts by its host. `recover` passes the mark on, since up to six peers need one in this case.

**A hole in the first fix.** A tester, a model, ran it with 100, 1 and 1 peers, and 3 of 16 ranges still saved alone. A file keeps 64 addresses, and live peers push the others out.
So a full file now stands for one more machine, if there have surely been two. Without that condition, a large cluster on one machine would stop for a peer that started late.

**It errs towards `busy`.** A peer that left or changed its address long ago looks like a machine that is off, and so does one that is started late. A network of two machines can get a floor that way,
and one machine can if it has had three addresses. The health then names `--allow-one-machine`, and one start with it ends that.

**What cannot be known.** Two machines behind one router that had both lost their seats before the upgrade count as one, and in a network of over 64 peers both may be forgotten. With only one machine besides, the old release was already saving on that alone.

`UpgradingToTheFloor.*` has the cases, and the mutation `upgrade-forgets-absent-machines` fails two of them.
