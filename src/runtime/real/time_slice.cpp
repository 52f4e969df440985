#include "runtime/real/time_slice.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace mosaic::real {
namespace {

// Longer than nine in ten of a peer's turns.
constexpr __u64 kSliceNanoseconds = 300'000;

}  // namespace

void ask_for_short_time_slices() {
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) == 0 &&
      attributes.sched_policy == SCHED_NORMAL) {
    attributes.sched_runtime = kSliceNanoseconds;
    attributes.sched_flags |= SCHED_FLAG_RESET_ON_FORK;
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace mosaic::real
