#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

namespace mosaic::app::client {

// Runs `work` on `count` threads. Once one has thrown, the others should stop, and then this throws the same.
inline void side_by_side(size_t count, const std::function<void(size_t index, const std::atomic<bool>& stop)>& work) {
  std::atomic<bool> stop = false;
  std::exception_ptr failure;
  std::vector<std::jthread> threads;
  while (threads.size() < count) {
    threads.emplace_back([&, index = threads.size()] {
      try {
        work(index, stop);
      } catch (const std::exception&) {
        if (!stop.exchange(true)) {
          failure = std::current_exception();
        }
      }
    });
  }
  threads.clear();
  if (failure) {
    std::rethrow_exception(failure);
  }
}

}  // namespace mosaic::app::client
