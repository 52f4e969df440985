#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "runtime/future.h"
#include "runtime/real/event_loop.h"

namespace mosaic::real {

// Runs jobs off the peer's thread, starting them in order. A further thread is started only when a job finds none idle.
// If the system refuses it, the job waits for those that run.
class HelperThreads {
 public:
  struct Options {
    // At most 15 characters.
    const char* name;
    // With 0, no job may be added.
    size_t max_threads;
    int niceness;
    // Runs on a helper half a second after a job has ended, and so at most twice a second.
    void (*tidy)() = nullptr;
  };

  // Throws std::system_error if the system refuses the first thread.
  HelperThreads(EventLoop& loop, Options options);
  // Waits for the jobs that have begun, and drops the others.
  ~HelperThreads();

  // To be called on the peer's thread. The job is destroyed on the helper.
  template <typename T>
  Future<T> run(std::function<T()> job) {
    // A promise is not thread-safe, so it only passes through the helper.
    auto promise = std::make_shared<Promise<T>>(loop_);
    Future<T> future = promise->future();
    add([job = std::move(job), promise = std::move(promise)]() mutable -> std::function<void()> {
      return [result = job(), promise = std::move(promise)] { promise->set(result); };
    });
    return future;
  }

  // These two may be called from any thread. The job waits for a thread if there are `enough_threads` already.
  void start(std::function<void()> job, size_t enough_threads = SIZE_MAX);
  // Lets go of `owned` on a helper.
  void release(std::shared_ptr<const void> owned);

 private:
  // Returns what the peer's thread is to do afterwards, if anything.
  using Job = std::function<std::function<void()>()>;

  void add(Job job, size_t enough_threads = SIZE_MAX);
  // False if the system refuses it.
  bool add_thread();
  void work();
  // Tidies meanwhile when that is due. Nothing once the threads are to stop.
  Job await_job(bool has_worked);

  EventLoop& loop_;
  Options options_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  size_t idle_threads_ = 0;
  std::optional<std::chrono::steady_clock::time_point> tidy_at_;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace mosaic::real
