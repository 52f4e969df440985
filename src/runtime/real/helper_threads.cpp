#include "runtime/real/helper_threads.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>

namespace mosaic::real {
namespace {

constexpr Duration kIdleAfter = 5s;

}  // namespace

HelperThreads::~HelperThreads() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

void HelperThreads::start(std::function<void()> job) {
  add([job = std::move(job)] {
    job();
    return nullptr;
  });
}

void HelperThreads::release(std::shared_ptr<const void> owned) {
  start([owned = std::move(owned)] {});
}

void HelperThreads::add(Job job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_threads_ && threads_.size() < options_.max_threads) {
      threads_.emplace_back([this] { work(); });
    }
  }
  changed_.notify_one();
}

void HelperThreads::work() {
  pthread_setname_np(pthread_self(), options_.name);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + options_.niceness);
  while (true) {
    Job job;
    {
      std::unique_lock lock(mutex_);
      ++idle_threads_;
      const auto is_needed = [this] { return stopping_ || !jobs_.empty(); };
      if (options_.when_idle != nullptr && !changed_.wait_for(lock, kIdleAfter, is_needed)) {
        lock.unlock();
        options_.when_idle();
        lock.lock();
      }
      changed_.wait(lock, is_needed);
      --idle_threads_;
      if (stopping_) {
        return;
      }
      job = std::move(jobs_.front());
      jobs_.pop_front();
    }
    std::function<void()> afterwards = job();
    job = nullptr;
    if (afterwards) {
      boost::asio::post(loop_.io(), std::move(afterwards));
    }
  }
}

}  // namespace mosaic::real
