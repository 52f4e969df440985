# The port mapper could read the peer's keys

**Found by** its author, a model. It parses XML from any device at home, and ran with all the rights of the peer's user. No exploit is known.

**Fix.** It loads a seccomp filter before its first packet. Sockets are IPv4 only, since a local one reaches services that start programs for the user.

| option | verdict |
| --- | --- |
| another user, or namespaces | They need privileges, or a setting that some systems lack |
| Landlock | Older kernels lack it, and it leaves local sockets open |
| libseccomp, as in the extractor | The one program would need a further shared library, or carry one under the LGPL |
| a filter of our own | Chosen. It is one list of calls |

libnatpmp opens the routing table at each request. The mapper now keeps that file open, and names the gateway itself.

**Cost.** On a kernel without seccomp no port is mapped. The list for Arm has not run.

**Tests.** `ConfineToSockets.LeavesNoWayToFilesOrProcesses`. `test_a_volunteer_gets_a_port_holds_copies_and_gives_the_port_back` sees the filter on the mapper, with both protocols.
