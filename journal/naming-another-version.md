# Naming another version

**The problem.** A peer dropped datagrams of another wire version like forgeries. Five peers that were upgraded one at a time each said
"check its connection and firewall", and pointed to `recover`. That succeeded at the first upgraded peer, and the others later turned it away.

| option | why not |
| --- | --- |
| report the first byte of dropped datagrams | Anyone could send one, and so block `recover`. A newcomer is never called, and would see none |
| answer each foreign datagram with a signed notice | The peer cannot check a later format, so it would answer anyone's noise |
| a signed notice with the date | It would rest on the calendar, and a recording would do for a while |
| a new kind of frame | The envelope, cipher and frame could then never change |
| **a challenge and its echo, in a format of their own** | Chosen |

These were weighed by argument. A notice has 125 bytes, one library call seals it, and it needs no state: the challenge holds the asker's
run, the address and the time. It is sent only after half a second without a word for a control call, so a sound network sends none.
Three notices inform both sides, and each draws at most one.

**Callers do not count.** The first design let any mismatch stop `recover`. But one forgotten client, which no operator can stop, would then do so
for ever. Only peers that this one calls count, and the others are logged.

**Version 4** has no notices, and never calls a newcomer. It does say hello to a request that is meant for an unknown incarnation, before any
handler sees it, and repeats the request's stamp. That is an echo already. Its own side stays blind, so the upgrade steps warn of `recover` there.

**Measured,** in one run with five peers of the last release that were upgraded one at a time. At each step the upgraded peer that was asked named the
version and gave no other advice. With all five upgraded the network was healthy, and listed every acknowledged image.
