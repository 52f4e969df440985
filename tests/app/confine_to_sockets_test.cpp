#include "app/peer/confine_to_sockets.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace mosaic::app {
namespace {

void exit_with_the_first_surprise() {
  const pid_t parent = getppid();
  confine_to_sockets();
  const auto is_refused = [](int result) { return result < 0 && errno == ENOSYS; };
  const std::array as_promised{socket(AF_INET, SOCK_DGRAM, 0) >= 0, is_refused(open("/dev/null", O_RDONLY)),
                               is_refused(socket(AF_UNIX, SOCK_STREAM, 0)), is_refused(kill(parent, 0)),
                               is_refused(execl("/bin/false", "false", nullptr))};
  const auto* surprise = std::ranges::find(as_promised, false);
  // Before a function that never returns, the address sanitizer makes a call that the filter refuses.
  syscall(SYS_exit_group, surprise == as_promised.end() ? 0 : 10 + static_cast<int>(surprise - as_promised.begin()));
}

TEST(ConfineToSockets, LeavesNoWayToFilesOrProcesses) {
  EXPECT_EXIT(exit_with_the_first_surprise(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace mosaic::app
