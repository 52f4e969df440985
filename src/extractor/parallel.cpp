#include "extractor/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace mosaic::extractor {
namespace {

struct Tasks {
  void run_those_left() {
    for (size_t number = 0; (number = next++) < all.size();) {
      all[number]();
    }
  }

  std::vector<std::packaged_task<void()>> all;
  std::atomic<size_t> next = 0;
};

// They last as long as the process, since the kernel finds an idle core for a woken thread sooner than for a new one.
class Helpers {
 public:
  void invite(size_t count, std::shared_ptr<Tasks> tasks) {
    {
      const std::scoped_lock lock(mutex_);
      tasks_ = std::move(tasks);
      invitations_ = count;
      try {
        for (; threads_ < count; ++threads_) {
          std::thread(&Helpers::help, this).detach();
        }
      } catch (const std::exception&) {
        invitations_ = threads_;
      }
    }
    invited_.notify_all();
  }

 private:
  void help() {
    for (;;) {
      std::unique_lock lock(mutex_);
      invited_.wait(lock, [this] { return invitations_ > 0; });
      --invitations_;
      const std::shared_ptr<Tasks> tasks = tasks_;
      lock.unlock();
      tasks->run_those_left();
    }
  }

  std::mutex mutex_;
  std::condition_variable invited_;
  std::shared_ptr<Tasks> tasks_;
  size_t invitations_ = 0;
  size_t threads_ = 0;
};

}  // namespace

int usable_cores(int most) {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? std::min(CPU_COUNT(&cores), most) : most;
}

void share_out(size_t count, int most_threads, const std::function<void(size_t)>& work) {
  static Helpers& helpers = *new Helpers();
  const auto tasks = std::make_shared<Tasks>();
  std::vector<std::future<void>> results;
  for (size_t number = 0; number < count; ++number) {
    results.push_back(tasks->all.emplace_back([&work, number] { work(number); }).get_future());
  }
  if (const size_t threads = std::min<size_t>(usable_cores(most_threads), count); threads > 1) {
    helpers.invite(threads - 1, tasks);
  }
  tasks->run_those_left();
  std::ranges::for_each(results, &std::future<void>::wait);
  std::ranges::for_each(results, &std::future<void>::get);
}

}  // namespace mosaic::extractor
