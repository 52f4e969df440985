// Coroutines on a peer's one thread. Destroying a task cancels it wherever it waits, so a peer can be torn down, or
// crashed in the simulator, at any moment. Take coroutine parameters by value.
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>

namespace mosaic {

namespace task_detail {

template <typename T>
struct Result {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }
};

template <>
struct Result<void> {
  void return_void() {}
  void take() {}
};

}  // namespace task_detail

// Starts when awaited or spawned. An exception that leaves a task ends the program.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::Result<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    std::coroutine_handle<> caller;

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
  };

  Task(Task&& other) noexcept : frame_(std::exchange(other.frame_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(frame_, other.frame_);
    return *this;
  }
  ~Task() {
    if (frame_) {
      frame_.destroy();
    }
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    frame_.promise().caller = caller;
    return frame_;
  }
  T await_resume() { return frame_.promise().take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> frame) : frame_(frame) {}

  std::coroutine_handle<promise_type> frame_;
};

// Owns tasks that nobody awaits, and cancels those still running when it is destroyed. Declare it as the last member
// of the object whose state they use. A task must not destroy its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` up to its first wait before returning.
  void spawn(Task<> task) { run(std::move(task)); }

  void cancel_all() {
    while (!running_.empty()) {
      running_.back().destroy();
    }
  }

  size_t size() const { return running_.size(); }

 private:
  struct Root {
    struct promise_type {
      promise_type(TaskScope& owner, Task<>& /*task*/)
          : scope(owner),
            place(owner.running_.insert(owner.running_.end(),
                                        std::coroutine_handle<promise_type>::from_promise(*this))) {}
      ~promise_type() { scope.running_.erase(place); }

      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }

      TaskScope& scope;
      std::list<std::coroutine_handle<>>::iterator place;
    };
  };

  Root run(Task<> task) { co_await task; }

  std::list<std::coroutine_handle<>> running_;
};

}  // namespace mosaic
