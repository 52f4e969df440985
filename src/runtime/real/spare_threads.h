#pragma once

#include <atomic>

#include "runtime/real/helper_threads.h"
#include "runtime/spare_cores.h"

namespace mosaic::real {

// The share of the last 50 ms or so for which a thread has computed. It is judged by processor time, so it
// stays low however long the thread waits for a core that others share.
class BusyShare {
 public:
  // Takes a reading of the time and of the thread's processor time.
  double update(Time now, Duration processor_time);

 private:
  Time read_at_;
  Duration processor_time_{};
  double share_ = 0;
};

// Threads start only when they are first needed, and sleep between jobs.
class SpareThreads final : public SpareCores {
 public:
  // `cores` includes that of the peer's thread. 0 stands for all that the process may run on.
  SpareThreads(EventLoop& loop, size_t cores);

  bool would_help(Duration work) override;
  bool would_help_ahead_of(Duration further_work) override;
  Future<> run(std::function<void()> work) override;
  // For work that the peer's thread can run ahead of, at any load. False if it must do that work itself.
  bool try_start(const std::function<void()>& work);

 private:
  EventLoop& loop_;
  size_t max_threads_;
  BusyShare busy_;
  std::atomic<size_t> unfinished_ = 0;
  HelperThreads threads_;
};

}  // namespace mosaic::real
