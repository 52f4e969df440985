"""Peers whose clocks a test sets ahead, so that it need not wait for hours."""

import struct

from .faults import shell

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int (*real)(clockid_t, struct timespec*);
static volatile long* ahead;
__attribute__((constructor)) static void set_up(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCKS_AHEAD"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  // A sanitizer reads the clock before any constructor has run.
  if (!ahead) return syscall(SYS_clock_gettime, clock, time);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += *ahead;
  return result;
}
// The kernel's stamps would make every datagram seem hours old.
int setsockopt(int socket, int level, int name, const void* value, socklen_t size) {
  int (*real)(int, int, int, const void*, socklen_t) = dlsym(RTLD_NEXT, "setsockopt");
  return level == SOL_SOCKET && name == SO_TIMESTAMP ? 0 : real(socket, level, name, value, size);
}
"""


class Clocks:
    """Of these peers, from their next start on."""

    def __init__(self, peers):
        self._file = peers[0].site.folder / f"{peers[0]}-clocks"
        self._file.write_bytes(bytes(8))
        self._file.with_suffix(".c").write_text(SHIM)
        shell(f"gcc -shared -fPIC {self._file}.c -o {self._file}.so")
        for peer in peers:
            peer.launcher = ["env", f"LD_PRELOAD={self._file}.so", f"CLOCKS_AHEAD={self._file}"]

    def sleep(self, seconds):
        """As if their machines had been suspended for so long in all."""
        with self._file.open("r+b") as file:
            file.write(struct.pack("q", seconds))
