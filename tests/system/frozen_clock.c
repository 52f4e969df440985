// What a paused virtual machine does to its guest: the seconds in the file $LOST are left out of CLOCK_BOOTTIME.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*real_clock_gettime)(clockid_t, struct timespec*);
static volatile long* lost_seconds;

__attribute__((constructor)) static void set_up(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  lost_seconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("LOST"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  // A sanitizer reads the clock before any constructor has run.
  if (!lost_seconds) {
    return syscall(SYS_clock_gettime, clock, time);
  }
  const int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_BOOTTIME) {
    time->tv_sec -= *lost_seconds;
  }
  return result;
}
