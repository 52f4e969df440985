#include "extractor/serve.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "extractor/extract.h"
#include "vision/features_format.h"

namespace mosaic::extractor {
namespace {

struct Job {
  vision::ExtractionRequest request;
  vision::ExtractionFiles files;
};

std::optional<Job> receive_job(int socket) {
  Job job;
  iovec data{&job.request, sizeof job.request};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof job.files)> control{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket, &message, 0) != sizeof job.request || CMSG_FIRSTHDR(&message) == nullptr ||
      CMSG_FIRSTHDR(&message)->cmsg_len != CMSG_LEN(sizeof job.files)) {
    return std::nullopt;
  }
  std::memcpy(&job.files, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof job.files);
  return job;
}

// The child cannot lift these once it is confined. It ends with its parent, and by SIGPROF when its time is used up.
bool set_limits(const Job& job, pid_t parent) {
  constexpr rlim_t kLongestAnswer = vision::kExtractionHeaderBytes + vision::kMaxFeaturesBytes;
  const rlimit file_size{kLongestAnswer, kLongestAnswer};
  const auto microseconds = std::chrono::microseconds(job.request.cpu_time).count();
  const itimerval cpu_time{.it_value = {.tv_sec = microseconds / 1'000'000, .tv_usec = microseconds % 1'000'000}};
  // It fails only where the limit is lower already.
  setrlimit(RLIMIT_FSIZE, &file_size);
  return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent &&
         setitimer(ITIMER_PROF, &cpu_time, nullptr) == 0;
}

// A fallback is never longer than the answer that replaces it.
bool write_answer(const Job& job) {
  const auto put = [&](const vision::Extraction& extraction) {
    const std::string answer = vision::serialize_extraction(extraction);
    return lseek(job.files.answer, 0, SEEK_SET) == 0 &&
           write(job.files.answer, answer.data(), answer.size()) == std::ssize(answer);
  };
  bool has_fallback = false;
  const vision::Extraction extraction = extract(
      job.files.picture, job.request.reading, [&](const vision::Features& fallback) { has_fallback = put(fallback); });
  return (has_fallback && std::holds_alternative<vision::Refusal>(extraction)) || put(extraction);
}

}  // namespace

int serve(int socket) {
  // Whoever started `mosaic` may have ignored this signal, and then a child's status would be lost.
  std::signal(SIGCHLD, SIG_DFL);
  start();
  const pid_t parent = getpid();
  while (const std::optional<Job> job = receive_job(socket)) {
    const pid_t child = fork();
    if (child == 0) {
      close(socket);
      std::_Exit(set_limits(*job, parent) && write_answer(*job) ? 0 : vision::kExtractorShortOfResources);
    }
    int status = 0;
    if (child < 0 || TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) < 0) {
      return vision::kExtractorShortOfResources;
    }
    close(job->files.picture);
    close(job->files.answer);
    if (send(socket, &status, sizeof status, MSG_NOSIGNAL) < 0) {
      return 1;
    }
  }
  return 0;
}

}  // namespace mosaic::extractor
