# Decoders ran unconfined, as the user who can read the keys

**Found by** the project's own review; docs/security.md stated it as a limit. Nobody has shown an attack.

**Cause.** A search needs no token, and hands any bytes to a dozen decoders written in C. Their process had limits on memory and time only.

**Fix.** The child that reads a picture maps it, loads the one module that its signature calls for, and then installs a seccomp filter
through libseccomp. The filter lists what is allowed: memory, threads, clocks, its own signals, and reading and writing open files. All
else fails with `EPERM`. The child has closed the socket to `mosaic`, dies with its parent, and cannot lift its limits.

- **An error, not a kill.** Libraries try harmless things and cope with a refusal. Under strace, 37 files of every format were refused only
  `/etc/localtime`, the naming of threads and an `fstat` of standard output.
- **No temporary files.** libvips would put a large decoded picture in `/tmp`. It now keeps it in memory.
- **A pipe for the sanitizers.** Without one, the check of virtual calls took every object for invalid. Only sanitized builds allow it.
- **No fallback.** If the kernel refuses the filter, the picture is refused.
- **Namespaces were not taken,** since many systems deny them to an ordinary user. Landlock does not cover UDP or signals on Debian 12's kernel.

**The packaged service.** A filter needs only `no_new_privs`, and stacks on those that systemd installs. It was checked by running the
extractor as an unprivileged user with `no_new_privs`, a read-only root and an outer filter. It was not run under systemd itself.

**Cost.** See [the leak](damaged-heic-shows-another-users-picture.md). The package depends on libseccomp2.

**Tests.** `Confinement.LeavesNoWayToFilesNetworksOrProcesses` and `Confinement.HoldsForANewProcessForEachPicture`. Both failed with the
filter not loaded. All other tests of files run confined.
