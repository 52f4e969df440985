#include "runtime/real/helper_threads.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <system_error>

#include "runtime/real/start_thread.h"

namespace mosaic::real {
namespace {

constexpr Duration kTidyAfter = 500ms;

}  // namespace

HelperThreads::HelperThreads(EventLoop& loop, Options options) : loop_(loop), options_(options) {
  if (options_.max_threads > 0 && !add_thread()) {
    throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again),
                            "the system refuses a thread; raise the limit on tasks, such as `ulimit -u`");
  }
}

HelperThreads::~HelperThreads() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

void HelperThreads::start(std::function<void()> job, size_t enough_threads) {
  add(
      [job = std::move(job)] {
        job();
        return nullptr;
      },
      enough_threads);
}

void HelperThreads::release(std::shared_ptr<const void> owned) {
  start([owned = std::move(owned)] {});
}

void HelperThreads::add(Job job, size_t enough_threads) {
  std::unique_lock lock(mutex_);
  if (jobs_.size() >= idle_threads_ && threads_.size() < std::min(options_.max_threads, enough_threads)) {
    add_thread();
  }
  jobs_.push_back(std::move(job));
  lock.unlock();
  changed_.notify_one();
}

bool HelperThreads::add_thread() {
  return start_thread(threads_, [this] { work(); });
}

HelperThreads::Job HelperThreads::await_job(bool has_worked) {
  std::unique_lock lock(mutex_);
  if (has_worked && options_.tidy != nullptr && !tidy_at_) {
    tidy_at_ = std::chrono::steady_clock::now() + kTidyAfter;
  }
  while (!stopping_) {
    if (tidy_at_ && *tidy_at_ <= std::chrono::steady_clock::now()) {
      tidy_at_.reset();
      lock.unlock();
      options_.tidy();
      lock.lock();
    } else if (!jobs_.empty()) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      return job;
    } else {
      ++idle_threads_;
      if (const auto until = tidy_at_) {
        changed_.wait_until(lock, *until);
      } else {
        changed_.wait(lock);
      }
      --idle_threads_;
    }
  }
  return nullptr;
}

void HelperThreads::work() {
  pthread_setname_np(pthread_self(), options_.name);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + options_.niceness);
  for (Job job = await_job(false); job; job = await_job(true)) {
    std::function<void()> afterwards = job();
    job = nullptr;
    if (afterwards) {
      boost::asio::post(loop_.io(), std::move(afterwards));
    }
  }
}

}  // namespace mosaic::real
