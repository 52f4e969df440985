// All of this runs in a signal handler, so it takes no lock and allocates nothing.
#include "runtime/real/mapping_faults.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <csignal>
#include <cstdint>
#include <string_view>
#include <tuple>

namespace mosaic::real {
namespace {

using LineBuffer = std::array<char, size_t{2} * PATH_MAX>;

// Empty at the end of the file.
std::string_view read_line(int file, LineBuffer& buffer) {
  size_t length = 0;
  while (length < buffer.size() && read(file, &buffer[length], 1) == 1 && buffer[length] != '\n') {
    ++length;
  }
  return {buffer.data(), length};
}

// A line of /proc/self/maps starts with "FIRST-END" in hexadecimal, and ends with the file's path if there is one.
bool covers(std::string_view line, uintptr_t address) {
  uintptr_t first = 0;
  uintptr_t end = 0;
  const char* dash = std::from_chars(line.begin(), line.end(), first, 16).ptr;
  std::from_chars(dash + 1, line.end(), end, 16);
  return first <= address && address < end;
}

void print(std::string_view text) { std::ignore = write(STDERR_FILENO, text.data(), text.size()); }

void on_fault(int signal, siginfo_t* fault, void* /*context*/) {
  const int maps = open("/proc/self/maps", O_RDONLY | O_CLOEXEC);
  LineBuffer buffer;
  for (std::string_view line = read_line(maps, buffer); !line.empty(); line = read_line(maps, buffer)) {
    const size_t path = line.find('/');
    if (path != std::string_view::npos && covers(line, reinterpret_cast<uintptr_t>(fault->si_addr))) {
      print("mosaic: cannot read ");
      print(line.substr(path));
      print(
          ": the disk is failing, or the file was cut short. If this happens again, start the peer with an empty data "
          "folder on a sound disk.\n");
    }
  }
  // Not earlier: another thread that faults on the same file would end the process before the message is out.
  std::signal(signal, SIG_DFL);
  raise(signal);
}

}  // namespace

void explain_mapping_faults() {
  struct sigaction action{};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

}  // namespace mosaic::real
