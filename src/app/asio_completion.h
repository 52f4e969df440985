#pragma once

#include <boost/system/error_code.hpp>
#include <coroutine>
#include <utility>

namespace mosaic::app {

// `co_await Completion([&](auto done) { socket.async_x(..., done); })` yields the Asio operation's error.
template <typename Start>
class [[nodiscard]] Completion {
 public:
  explicit Completion(Start start) : start_(std::move(start)) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> waiter) {
    start_([this, waiter](boost::system::error_code error, auto... /*bytes*/) {
      error_ = error;
      waiter.resume();
    });
  }
  boost::system::error_code await_resume() const { return error_; }

 private:
  Start start_;
  boost::system::error_code error_;
};

}  // namespace mosaic::app
