#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/future.h"

namespace mosaic {

// Takes short computations that a request waits for off the peer's thread, while that thread is short of time.
class SpareCores {
 public:
  virtual ~SpareCores() = default;
  // Whether it pays to hand over about this much work now. Never at light load, or while the cores are behind.
  virtual bool would_help(Duration work) = 0;
  // The same at any load, for a request that has this much more work coming.
  virtual bool would_help_ahead_of(Duration /*further_work*/) { return false; }
  // `work` runs even if the future is dropped, so it must own, or share ownership of, all that it touches.
  virtual Future<> run(std::function<void()> work) = 0;

  // The result of `function`, which runs on a spare core if that helps, and otherwise at once. It must own its input.
  // Nothing if a spare core still has it at the deadline.
  template <typename Function, typename Result = std::invoke_result_t<Function&>>
  Task<std::optional<Result>> compute(Clock* clock, Time deadline, Duration work, Function function,
                                      Duration further_work = {}) {
    if (!would_help(work) && !would_help_ahead_of(further_work)) {
      co_return function();
    }
    const auto result = std::make_shared<std::optional<Result>>();
    Future<> done = run([result, function = std::move(function)]() mutable { result->emplace(function()); });
    const Promise<bool> in_time(*clock);
    Timer limit(*clock);
    limit.set(deadline, [in_time] { in_time.set(false); });
    TaskScope waiting;
    waiting.spawn(report(std::move(done), in_time));
    if (!co_await in_time.future()) {
      co_return std::nullopt;
    }
    co_return std::move(*result);
  }

 private:
  static Task<> report(Future<> done, Promise<bool> in_time) {
    co_await done;
    in_time.set(true);
  }
};

}  // namespace mosaic
