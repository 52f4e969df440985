// Without libseccomp, whose licence does not suit a program that carries all its libraries.
#include "app/peer/confine_to_sockets.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <system_error>
#include <vector>

#include "runtime/sanitizers.h"

namespace mosaic::app {
namespace {

#ifdef __x86_64__
constexpr uint32_t kArchitecture = AUDIT_ARCH_X86_64;
constexpr std::array<uint32_t, 4> kOlderForms = {SYS_poll, SYS_select, SYS_alarm, SYS_time};
#else
constexpr uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
constexpr std::array<uint32_t, 0> kOlderForms = {};
#endif

constexpr std::array kForMemory = {SYS_brk, SYS_mmap, SYS_mremap, SYS_munmap, SYS_mprotect, SYS_madvise, SYS_futex};
constexpr std::array kForOpenFiles = {SYS_read, SYS_write, SYS_writev, SYS_lseek, SYS_close, SYS_ppoll, SYS_pselect6};
constexpr std::array kForSockets = {SYS_bind,       SYS_connect,    SYS_sendto,     SYS_recvfrom,
                                    SYS_setsockopt, SYS_getsockopt, SYS_getsockname};
constexpr std::array kForItself = {SYS_clock_gettime, SYS_gettimeofday,    SYS_setitimer,    SYS_getrandom,
                                   SYS_getpid,        SYS_restart_syscall, SYS_rt_sigreturn, SYS_exit_group};

}  // namespace

void confine_to_sockets() {
  constexpr sock_filter kAllow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  constexpr sock_filter kRefuse = BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS);
  const auto load = [](uint32_t offset) -> sock_filter { return BPF_STMT(BPF_LD | BPF_ABS, offset); };
  const auto only_if = [](uint32_t value, uint8_t steps) -> sock_filter {
    return BPF_JUMP(BPF_JMP | BPF_JEQ, value, 0, steps);
  };
  std::vector<sock_filter> steps = {load(offsetof(seccomp_data, arch)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ, kArchitecture, 1, 0), kRefuse,
                                    load(offsetof(seccomp_data, nr))};
  const auto allow = [&](const auto& calls) {
    for (const uint32_t call : calls) {
      steps.insert(steps.end(), {only_if(call, 1), kAllow});
    }
  };
  allow(kOlderForms);
  allow(kForMemory);
  allow(kForOpenFiles);
  allow(kForSockets);
  allow(kForItself);
  if (kHasShadowMemory) {
    // A sanitizer tells whether memory can be read by writing it to a pipe.
    allow(std::array{SYS_pipe2});
  }
  const auto allow_if = [&](uint32_t call, uint32_t argument, uint32_t value) {
    steps.insert(steps.end(), {only_if(call, 4), load(offsetof(seccomp_data, args) + (argument * sizeof(uint64_t))),
                               only_if(value, 1), kAllow, load(offsetof(seccomp_data, nr))});
  };
  allow_if(SYS_socket, 0, AF_INET);
  // F_SETOWN would have signals sent to another process.
  allow_if(SYS_fcntl, 1, F_GETFL);
  allow_if(SYS_fcntl, 1, F_SETFL);
  steps.push_back(kRefuse);
  const sock_fprog program{static_cast<uint16_t>(steps.size()), steps.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
    throw std::system_error(errno, std::generic_category(), "the kernel refuses a seccomp filter");
  }
}

}  // namespace mosaic::app
