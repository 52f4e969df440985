# One kernel is one machine

**The problem.** Copies go to different machines, and a peer's machine was a hash of `/etc/machine-id`, or of the host name if that
was empty. Container images ship it empty and give each container a name. So four containers on one host, beside two other machines,
counted as six. The health said `healthy`, and losing that host lost 13 of 40 pictures. Clones of one disk had the opposite fault.

| label | why not |
| --- | --- |
| the machine id, with advice to give `--machine` | The default stays wrong, and nobody reads the advice |
| one label for all who have no machine id | Every container in the world is one machine, and still not the same as a peer on its own host |
| the firmware's UUID | Only root can read it, and many Arm boards and small virtual machines have none |
| the time of the boot | Peers that start before and after the calendar is set disagree |
| the kernel's build and the processor's model | A rack of like servers is one machine |
| the public address | Containers can have their own, and a building's machines share one |
| the boot id of the first start, kept in the folder | A peer that is added after a reboot differs from its neighbours, and a folder that is moved takes its label along |
| **the kernel's boot id, read at each start** | Chosen |

The others were ruled out by argument, and not built.

**The label changes at each reboot.** That looked like the flaw, since configurations on disk name their members' machines. But a reboot
ends every run on that kernel, a write waits only for runs that its epoch names, and an epoch that readmits a peer takes its new label.
So the labels that a write relies on are those of live runs. Only a rule that compared ended runs could be fooled, and the floor of two
machines is set from runs that answer together. The same holds for labels that earlier releases stored: the upgrade restarts every
peer, the ranges then show as confined, and the usual repair spreads them. `test_hosts.py` has both cases.

**A wrong guess.** I took the boot id for something that no container changes. LXC and systemd-nspawn mount a random one over it, and LXC
is common on home servers. Any substitute would differ from the label of a peer on the host itself, and so count one machine as two. The
mount is easy to see, since the file is then not on procfs. Such a peer refuses to hold copies until it is given `--machine`.

**What no label sees.** Virtual machines on one host have kernels of their own, and need `--machine`. Machines that were resumed from one
snapshot of memory share a boot id until they reboot, and count as one.
