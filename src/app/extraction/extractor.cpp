#include "app/extraction/extractor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <optional>
#include <system_error>
#include <utility>

#include "app/child_process.h"
#include "runtime/sanitizers.h"
#include "vision/features_format.h"
#include "vision/missing_views.h"

namespace mosaic::app {
namespace {

using Kind = vision::Refusal::Kind;

constexpr std::chrono::milliseconds kPoll{100};

int or_throw(int result, const char* call) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call);
  }
  return result;
}

vision::Refusal short_of_resources(const std::system_error& error) {
  return {Kind::busy, fmt::format("the extractor could not be run ({}); try again", error.what())};
}

// A picture is blamed only for the ends that it can cause.
vision::Refusal refusal_for(int wait_status, const ExtractorOptions& options) {
  const int signal = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
  if (signal == SIGPROF) {
    return {Kind::too_large, fmt::format("the picture took longer than the limit of {:g} s; send a smaller copy",
                                         std::chrono::duration<double>(options.cpu_time_limit).count())};
  }
  constexpr std::array kCrashes = {SIGSEGV, SIGBUS, SIGABRT, SIGILL, SIGFPE, SIGTRAP};
  if (signal == 0 ? WEXITSTATUS(wait_status) != vision::kExtractorShortOfResources
                  : std::ranges::count(kCrashes, signal) > 0) {
    return {Kind::unreadable,
            fmt::format("reading stopped on this picture: it is damaged, or needs more than the limit of {} MiB of "
                        "memory; use another or a smaller copy",
                        options.memory_limit_mib)};
  }
  return {Kind::busy, "the extractor was stopped from outside, or the machine is short of memory; try again"};
}

bool is_jpeg(int file) {
  std::string start(vision::kJpegSignature.size(), 0);
  return pread(file, start.data(), start.size(), 0) > 0 && start == vision::kJpegSignature;
}

std::string answer_in(const OwnedDescriptor& file) {
  struct stat status{};
  or_throw(fstat(file.number(), &status), "fstat");
  std::string answer(std::min<size_t>(status.st_size, vision::kExtractionHeaderBytes + vision::kMaxFeaturesBytes), 0);
  answer.resize(or_throw(static_cast<int>(pread(file.number(), answer.data(), answer.size(), 0)), "pread"));
  return answer;
}

}  // namespace

// `mosaic-extract --serve`, with a packet socket as its standard input.
class Extractor::Process {
 public:
  Process(const std::filesystem::path& program, const ExtractorOptions& options) {
    // Without huge pages, page faults would take a fifth of a picture's time.
    pid_ = start_child({program, "--serve"}, {"GLIBC_TUNABLES=glibc.malloc.hugetlb=1"}, socket_);
    const rlimit memory{options.memory_limit_mib << 20, options.memory_limit_mib << 20};
    const rlimit none{0, 0};
    if (!kHasShadowMemory) {
      prlimit(pid_, RLIMIT_DATA, &memory, nullptr);
    }
    prlimit(pid_, RLIMIT_CORE, &none, nullptr);
  }

  ~Process() { end(); }

  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void send(vision::ExtractionRequest request, vision::ExtractionFiles files) {
    iovec data{&request, sizeof request};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof files)> control{};
    const msghdr message{
        .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    *rights = {.cmsg_len = CMSG_LEN(sizeof files), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &files, sizeof files);
    or_throw(static_cast<int>(sendmsg(socket_->number(), &message, MSG_NOSIGNAL)), "sendmsg");
  }

  // REQUIRES: it has no picture in hand.
  bool has_ended() const {
    siginfo_t ended{};
    return waitid(P_PID, pid_, &ended, WEXITED | WNOHANG | WNOWAIT) != 0 || ended.si_pid != 0;
  }

  // The wait status of the picture's process, or of this one if it has ended. Nothing if the time ran out.
  std::optional<int> await_status(std::chrono::milliseconds longest) {
    pollfd readable{.fd = socket_->number(), .events = POLLIN};
    if (TEMP_FAILURE_RETRY(poll(&readable, 1, static_cast<int>(longest.count()))) <= 0) {
      return std::nullopt;
    }
    int status = 0;
    return recv(socket_->number(), &status, sizeof status, 0) == sizeof status ? status : end();
  }

 private:
  // Returns the wait status, which is never that of a success.
  int end() {
    int status = 0;
    if (pid_ != 0) {
      kill(pid_, SIGKILL);
      TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
      pid_ = 0;
    }
    return status != 0 ? status : W_EXITCODE(vision::kExtractorShortOfResources, 0);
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
  if (const std::string for_jpegs = options_.program.string() + "-jpeg";
      is_jpeg(file) && access(for_jpegs.c_str(), X_OK) == 0) {
    vision::Extraction extraction = ask(for_jpegs, jpeg_process_, file, reading);
    if (const auto* refusal = std::get_if<vision::Refusal>(&extraction);
        refusal == nullptr || refusal->kind != Kind::unsupported) {
      return extraction;
    }
  }
  // Only the package for Arm has it.
  if (const std::string former = options_.program.string() + "-former";
      reading.version <= 4 && access(former.c_str(), X_OK) == 0) {
    return ask(former, former_process_, file, reading);
  }
  return ask(options_.program, process_, file, reading);
}

vision::Extraction Extractor::ask(const std::filesystem::path& program, std::unique_ptr<Process>& process, int file,
                                  vision::Reading reading) const {
  try {
    if (!process || process->has_ended()) {
      process = std::make_unique<Process>(program, options_);
    }
    const OwnedDescriptor answer(or_throw(memfd_create("answer", MFD_CLOEXEC), "memfd_create"));
    process->send({reading, options_.cpu_time_limit}, {.picture = file, .answer = answer.number()});
    std::optional<int> status;
    for (auto left = options_.longest_wait; !status && left.count() > 0; left -= kPoll) {
      status = process->await_status(std::min(left, kPoll));
      if (!status && options_.must_give_way()) {
        process.reset();
        return vision::Refusal{Kind::busy, "other clients need an extractor too; send slow pictures one at a time"};
      }
    }
    if (status == 0) {
      return vision::parse_extraction(answer_in(answer));
    }
    process.reset();
    if (!status) {
      return vision::Refusal{Kind::busy, "this machine was too slow to read the picture in time; try again"};
    }
    vision::Refusal refusal = refusal_for(*status, options_);
    // Views only add to a search, so a picture that is past a limit only with them is searched for without.
    vision::Extraction fallback = vision::parse_extraction(answer_in(answer));
    auto* features = std::get_if<vision::Features>(&fallback);
    if (refusal.kind == Kind::busy || features == nullptr) {
      return refusal;
    }
    vision::mark_missing_views(*features);
    return fallback;
  } catch (const std::system_error& error) {
    process.reset();
    return short_of_resources(error);
  }
}

}  // namespace mosaic::app
