# What the kernel promises

A review compared the code with manuals and kernel sources. None of these had been seen to fail. The tests stand in for the kernels and file systems.

| we assumed | now | other options |
| --- | --- | --- |
| A kernel without GSO refuses a packet that is to be cut. Before 4.18 it sends one large datagram, which the receiver drops | The socket asks once with `getsockopt` | |
| `SO_REUSEPORT` may follow `bind` | It still follows, and if the second `bind` fails the peer uses one socket | Setting it first, as the manual asks, lets two peers of one user share a port. Binding a plain socket as a probe leaves a race |
| Each datagram is steered by its first byte. GRO joins a sender's datagrams first, so an urgent one could wait 250 ms behind a patient one | A patient datagram's first byte bounds its length, and a longer packet is urgent | Without GRO every burst costs more. The filter cannot see that a packet was joined, and its last byte says nothing of the middle |
| The socket has 4 MiB. Many kernels allow 208 KiB | The package raises the limit, and a peer warns | `SO_RCVBUFFORCE` needs a privilege that the service should not have |
| Every folder can be synced | `EINVAL` passes, and other errors do not | |
| Every disk has hard links | A new secret gets its name by a rename that replaces nothing, if the link fails | That rename alone fails on NFS. With `O_EXCL`, a second peer or a crash can find the file empty |
| A refused system call may give `EPERM` | `ENOSYS`, the only error on which glibc tries an older call | |
| libgcrypt may be linked statically. Its licence, the LGPL, lets users replace it | It is a shared library. Every Debian 12 has it, through apt's need of libsystemd, so `mosaic` can still be copied there | OpenSSL's or libsodium's ciphers were [slower](transport.md) with a key for each pair |
