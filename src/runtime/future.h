// The things that a task can wait for.
#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace mosaic {

namespace future_detail {

template <typename T>
struct State {
  std::optional<T> value;
  std::coroutine_handle<> waiter;
};

}  // namespace future_detail

// A value that is on its way. One task may await it, once. Dropping it does not stop the work behind it.
template <typename T = std::monostate>
class [[nodiscard]] Future {
 public:
  explicit Future(std::shared_ptr<future_detail::State<T>> state) : state_(std::move(state)) {}
  Future(Future&&) noexcept = default;
  ~Future() {
    if (state_) {
      state_->waiter = {};
    }
  }

  bool await_ready() const { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
  T await_resume() { return std::move(*state_->value); }

 private:
  std::shared_ptr<future_detail::State<T>> state_;
};

// The sending side of a future. Copies share it, and only the first `set` counts. The waiter resumes later, never
// inside `set`.
template <typename T = std::monostate>
class Promise {
 public:
  explicit Promise(Clock& clock) : clock_(&clock), state_(std::make_shared<future_detail::State<T>>()) {}

  Future<T> future() const { return Future<T>(state_); }

  void set(T value = {}) const {
    if (state_->value) {
      return;
    }
    state_->value.emplace(std::move(value));
    if (state_->waiter) {
      clock_->post([state = state_] {
        if (state->waiter) {
          std::exchange(state->waiter, {}).resume();
        }
      });
    }
  }

 private:
  Clock* clock_;
  std::shared_ptr<future_detail::State<T>> state_;
};

// `co_await Sleep(clock, 1s)`. A sleep of zero lets waiting datagrams and timers go first.
// With `slack`, it may last that much longer to save a wake-up.
class [[nodiscard]] Sleep {
 public:
  Sleep(Clock& clock, Duration length, Duration slack = 0s)
      : timer_(clock), until_(clock.now() + length), slack_(slack) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> waiter) {
    timer_.set_loosely(until_, slack_, [waiter] { waiter.resume(); });
  }
  void await_resume() const {}

 private:
  Timer timer_;
  Time until_;
  Duration slack_;
};

// Runs the tasks side by side, and returns their results in order.
template <typename T>
Task<std::vector<T>> when_all(Clock& clock, std::vector<Task<T>> tasks) {
  std::vector<Future<T>> futures;
  TaskScope scope;
  for (Task<T>& task : tasks) {
    const Promise<T> promise(clock);
    futures.push_back(promise.future());
    scope.spawn(
        [](Task<T> running, Promise<T> result) -> Task<> { result.set(co_await running); }(std::move(task), promise));
  }
  std::vector<T> results;
  results.reserve(futures.size());
  for (Future<T>& future : futures) {
    results.push_back(co_await future);
  }
  co_return results;
}

}  // namespace mosaic
