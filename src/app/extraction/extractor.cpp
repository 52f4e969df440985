#include "app/extraction/extractor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <optional>
#include <system_error>
#include <utility>

#include "runtime/sanitizers.h"
#include "vision/features_format.h"

namespace mosaic::app {
namespace {

using Kind = vision::Refusal::Kind;

int or_throw(int result, const char* call) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call);
  }
  return result;
}

class OwnedDescriptor {
 public:
  explicit OwnedDescriptor(int number) : number_(number) {}
  ~OwnedDescriptor() { close(number_); }
  OwnedDescriptor(const OwnedDescriptor&) = delete;
  OwnedDescriptor& operator=(const OwnedDescriptor&) = delete;

  int number() const { return number_; }

 private:
  int number_;
};

vision::Refusal short_of_resources(const std::system_error& error) {
  return {Kind::busy, fmt::format("the extractor could not be run ({}); try again", error.what())};
}

}  // namespace

// `mosaic-extract --serve`, with a packet socket as its standard input. Each request is a vision::Reading and an open
// file.
class Extractor::Process {
 public:
  explicit Process(const ExtractorOptions& options) {
    std::array<int, 2> ends{};
    or_throw(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
    socket_.emplace(ends[0]);
    spawn(options.program, OwnedDescriptor(ends[1]));
    const rlimit memory{options.memory_limit_mib << 20, options.memory_limit_mib << 20};
    const rlimit none{0, 0};
    if (!kHasShadowMemory) {
      prlimit(pid_, RLIMIT_DATA, &memory, nullptr);
    }
    prlimit(pid_, RLIMIT_CORE, &none, nullptr);
  }

  ~Process() {
    kill(pid_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  }

  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void send(int file, vision::Reading request) {
    iovec data{&request, sizeof request};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof file)> control{};
    const msghdr message{
        .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    *rights = {.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &file, sizeof file);
    or_throw(static_cast<int>(sendmsg(socket_->number(), &message, MSG_NOSIGNAL)), "sendmsg");
  }

  // Nothing if the time ran out, and an empty answer if the process died.
  std::optional<std::string> receive(std::chrono::milliseconds time_limit) {
    const auto deadline = std::chrono::steady_clock::now() + time_limit;
    std::string answer;
    std::string packet(vision::kExtractionPacketBytes, '\0');
    do {
      const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
      pollfd readable{.fd = socket_->number(), .events = POLLIN};
      if (left.count() <= 0 || TEMP_FAILURE_RETRY(poll(&readable, 1, static_cast<int>(left.count()))) == 0) {
        return std::nullopt;
      }
      const ssize_t size = recv(socket_->number(), packet.data(), packet.size(), 0);
      if (size <= 0 || answer.size() + size - 1 > vision::kExtractionHeaderBytes + vision::kMaxFeaturesBytes) {
        return "";
      }
      answer.append(packet, 1, size - 1);
    } while (packet.front() == 1);
    return answer;
  }

 private:
  // The child gets neither our environment, which may hold the token, nor our files.
  void spawn(std::string program, const OwnedDescriptor& input) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input.number(), STDIN_FILENO);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
    posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    std::string serve = "--serve";
    const std::array<char*, 3> arguments{program.data(), serve.data(), nullptr};
    // Page faults would take a fifth of the first picture's time.
    std::string huge_pages = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1";
    const std::array<char*, 2> environment{huge_pages.data(), nullptr};
    const int error = posix_spawn(&pid_, program.c_str(), &actions, nullptr, arguments.data(), environment.data());
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) {
      throw std::system_error(error, std::generic_category(), program);
    }
  }

  std::optional<OwnedDescriptor> socket_;
  pid_t pid_ = 0;
};

std::filesystem::path extractor_beside_this_program() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename("mosaic-extract");
}

Extractor::Extractor(ExtractorOptions options) : options_(std::move(options)) {}

Extractor::~Extractor() = default;

vision::Extraction Extractor::extract(std::string_view picture, vision::Reading reading) {
  if (picture.size() > vision::kMaxPictureBytes) {
    return vision::Refusal{Kind::too_large,
                           fmt::format("the picture is over the limit of {} MiB", vision::kMaxPictureBytes >> 20)};
  }
  try {
    const OwnedDescriptor file(or_throw(memfd_create("picture", MFD_CLOEXEC), "memfd_create"));
    while (!picture.empty()) {
      picture.remove_prefix(or_throw(static_cast<int>(write(file.number(), picture.data(), picture.size())), "write"));
    }
    lseek(file.number(), 0, SEEK_SET);
    return extract_open_file(file.number(), reading);
  } catch (const std::system_error& error) {
    return short_of_resources(error);
  }
}

vision::Extraction Extractor::extract_file(const std::filesystem::path& path, vision::Reading reading) {
  const int number = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (number < 0) {
    return vision::Refusal{Kind::unreadable, "the file cannot be opened: " + std::generic_category().message(errno)};
  }
  return extract_open_file(OwnedDescriptor(number).number(), reading);
}

vision::Extraction Extractor::extract_open_file(int file, vision::Reading reading) {
  if (access(options_.program.c_str(), X_OK) != 0) {
    return vision::Refusal{Kind::unsupported,
                           "picture files need mosaic-extract, which is not installed beside mosaic here; install "
                           "it, or send features or descriptors"};
  }
  try {
    if (!process_) {
      process_ = std::make_unique<Process>(options_);
    }
    process_->send(file, reading);
  } catch (const std::system_error& error) {
    process_.reset();
    return short_of_resources(error);
  }

  const std::optional<std::string> answer = process_->receive(options_.time_limit);
  if (answer && !answer->empty()) {
    return vision::parse_extraction(*answer);
  }
  process_.reset();
  if (!answer) {
    return vision::Refusal{Kind::too_large,
                           fmt::format("the picture took longer than the limit of {:g} s; send a smaller copy",
                                       std::chrono::duration<double>(options_.time_limit).count())};
  }
  return vision::Refusal{Kind::unreadable,
                         fmt::format("reading stopped on this picture: it is damaged, or needs more than the limit of "
                                     "{} MiB of memory; use another or a smaller copy",
                                     options_.memory_limit_mib)};
}

}  // namespace mosaic::app
