#include "extractor/confine.h"

#include <fmt/format.h>
#include <sched.h>
#include <seccomp.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <memory>
#include <system_error>

#include "extractor/refused.h"
#include "runtime/sanitizers.h"

namespace mosaic::extractor {
namespace {

constexpr std::array kForMemory = {SCMP_SYS(brk),      SCMP_SYS(mmap),    SCMP_SYS(mremap), SCMP_SYS(munmap),
                                   SCMP_SYS(mprotect), SCMP_SYS(madvise), SCMP_SYS(sysinfo)};
constexpr std::array kForOpenFiles = {SCMP_SYS(read), SCMP_SYS(write), SCMP_SYS(writev), SCMP_SYS(lseek),
                                      SCMP_SYS(close)};
constexpr std::array kForThreads = {SCMP_SYS(futex),       SCMP_SYS(set_robust_list),   SCMP_SYS(rseq),
                                    SCMP_SYS(sched_yield), SCMP_SYS(sched_getaffinity), SCMP_SYS(getpid),
                                    SCMP_SYS(gettid),      SCMP_SYS(getrandom),         SCMP_SYS(exit),
                                    SCMP_SYS(exit_group)};
constexpr std::array kForTimeAndSignals = {SCMP_SYS(clock_gettime), SCMP_SYS(gettimeofday), SCMP_SYS(clock_nanosleep),
                                           SCMP_SYS(getrusage),     SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask),
                                           SCMP_SYS(rt_sigreturn),  SCMP_SYS(sigaltstack),  SCMP_SYS(restart_syscall)};

void require(int result) {
  if (result < 0) {
    throw Refused(Refused::Kind::unsupported,
                  fmt::format("picture files cannot be read safely here, since the kernel refuses a seccomp filter "
                              "({}); allow seccomp, or send features or descriptors",
                              std::generic_category().message(-result)));
  }
}

}  // namespace

void confine_this_process() {
  // Only this error makes glibc fall back from a new call to the older one that is allowed here.
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ERRNO(ENOSYS)), seccomp_release);
  require(filter ? 0 : -ENOMEM);
  const auto allow = [&](const auto& calls) {
    for (const int call : calls) {
      require(seccomp_rule_add(filter.get(), SCMP_ACT_ALLOW, call, 0));
    }
  };
  const auto allow_if = [&](int call, scmp_arg_cmp condition) {
    require(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, call, 1, &condition));
  };
  allow(kForMemory);
  allow(kForOpenFiles);
  allow(kForThreads);
  allow(kForTimeAndSignals);
  if (kHasShadowMemory) {
    // A sanitizer tells whether memory can be read by writing it to a pipe.
    allow(std::array{SCMP_SYS(pipe), SCMP_SYS(pipe2)});
  }
  // New threads, and no new processes. A filter cannot see the flags of clone3, so that stays refused.
  allow_if(SCMP_SYS(clone), {.arg = 0, .op = SCMP_CMP_MASKED_EQ, .datum_a = CLONE_THREAD, .datum_b = CLONE_THREAD});
  // For abort().
  allow_if(SCMP_SYS(tgkill), {.arg = 0, .op = SCMP_CMP_EQ, .datum_a = static_cast<scmp_datum_t>(getpid())});
  // Limits may be read, and not set.
  allow_if(SCMP_SYS(prlimit64), {.arg = 2, .op = SCMP_CMP_EQ, .datum_a = 0});
  require(seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1));
  require(seccomp_load(filter.get()));
}

}  // namespace mosaic::extractor
