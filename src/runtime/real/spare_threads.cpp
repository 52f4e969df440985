#include "runtime/real/spare_threads.h"

#include <sched.h>

#include <cmath>
#include <ctime>

namespace mosaic::real {
namespace {

// The peer's thread cannot keep more than these supplied.
constexpr size_t kMaxThreads = 7;
// Beyond this the peer's thread does the work itself, so that a backlog stays in the queues that admission watches.
constexpr size_t kMaxJobsForEachThread = 2;
// Handing a job over and back takes two wake-ups.
constexpr Duration kLeastWork = 80us;
// Below this, those wake-ups add more to a search than the shorter queue saves. See journal/spare-cores.md.
constexpr double kLeastBusyShare = 0.7;
// A lone request keeps no more than these supplied, and only if it has this much work to share out. See
// journal/the-askers-time.md.
constexpr size_t kThreadsForOneRequest = 2;
constexpr Duration kLeastWorkOfOneRequest = 400us;
constexpr size_t kMaxJobsAhead = 16;
// A burst is over before other threads could help with it.
constexpr Duration kBusyHalfLife = 20ms;

size_t allowed_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : kMaxThreads + 1;
}

Duration processor_time_of_this_thread() {
  timespec reading{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec / 1000);
}

}  // namespace

double BusyShare::update(Time now, Duration processor_time) {
  using Seconds = std::chrono::duration<double>;
  if (now > read_at_) {
    const Seconds elapsed = now - std::exchange(read_at_, now);
    const Seconds used = processor_time - std::exchange(processor_time_, processor_time);
    share_ = std::lerp(used / elapsed, share_, std::exp2(-elapsed / kBusyHalfLife));
  }
  return share_;
}

SpareThreads::SpareThreads(EventLoop& loop, size_t cores)
    : loop_(loop),
      max_threads_(std::min((cores > 0 ? cores : allowed_cores()) - 1, kMaxThreads)),
      threads_(loop, {.name = "mosaic-spare", .max_threads = max_threads_, .niceness = 0}) {}

bool SpareThreads::would_help(Duration work) {
  return work >= kLeastWork && unfinished_ < kMaxJobsForEachThread * max_threads_ &&
         busy_.update(loop_.now(), processor_time_of_this_thread()) >= kLeastBusyShare;
}

bool SpareThreads::would_help_ahead_of(Duration further_work) {
  return further_work >= kLeastWorkOfOneRequest && unfinished_ < std::min(kThreadsForOneRequest, max_threads_);
}

Future<> SpareThreads::run(std::function<void()> work) {
  ++unfinished_;
  return threads_.run<std::monostate>([this, work = std::move(work)] {
    work();
    --unfinished_;
    return std::monostate();
  });
}

bool SpareThreads::try_start(const std::function<void()>& work) {
  if (max_threads_ == 0 || unfinished_ >= kMaxJobsAhead) {
    return false;
  }
  ++unfinished_;
  threads_.start(
      [this, work] {
        work();
        --unfinished_;
      },
      kThreadsForOneRequest);
  return true;
}

}  // namespace mosaic::real
