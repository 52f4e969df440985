#include "tools/cluster/processes.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <chrono>
#include <csignal>
#include <fstream>
#include <system_error>
#include <thread>

namespace mosaic::tools::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeToStop = 20s;

}  // namespace

pid_t start_process(const std::vector<std::string>& command, const std::filesystem::path& log) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& argument : command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t child = 0;
  const int error = posix_spawn(&child, command.at(0).c_str(), &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start " + command.front());
  }
  return child;
}

bool succeeded(pid_t child) {
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == 0;
}

bool is_running(pid_t process) {
  waitpid(process, nullptr, WNOHANG);
  // An exited process stays listed until its parent collects it, and holds its ports until its last thread has ended.
  std::ifstream status(fmt::format("/proc/{}/status", process));
  bool zombie = false;
  for (std::string line; std::getline(status, line);) {
    zombie |= line.starts_with("State:\tZ");
    if (line.starts_with("Threads:")) {
      return !zombie || line != "Threads:\t1";
    }
  }
  return false;
}

std::map<std::string, pid_t> find_peer_processes() {
  std::map<std::string, pid_t> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    pid_t process = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), process).ec != std::errc{}) {
      continue;
    }
    std::ifstream command_line(entry.path() / "cmdline");
    std::array<std::string, 4> arguments;
    for (std::string& argument : arguments) {
      std::getline(command_line, argument, '\0');
    }
    if (arguments[1] == "peer" && arguments[2] == "--data") {
      found.emplace(arguments[3], process);
    }
  }
  return found;
}

void stop_processes(const std::vector<pid_t>& processes, int signal) {
  for (const pid_t process : processes) {
    kill(process, signal);
    // A paused process handles no signal.
    kill(process, SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + kTimeToStop;
  for (const pid_t process : processes) {
    while (is_running(process)) {
      if (std::chrono::steady_clock::now() > deadline && kill(process, SIGKILL) != 0 && errno == EPERM) {
        throw std::system_error(errno, std::generic_category(), fmt::format("cannot stop process {}", process));
      }
      std::this_thread::sleep_for(10ms);
    }
  }
}

}  // namespace mosaic::tools::cluster
