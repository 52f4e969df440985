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
  // `work` runs even if the future is dropped, so it must own, or share ownership of, all that it touches.
  virtual Future<> run(std::function<void()> work) = 0;

  // The result of `function`, which runs on a spare core if that helps, and otherwise at once. It must own its input.
  template <typename Function, typename Result = std::invoke_result_t<Function&>>
  Task<Result> compute(Duration work, Function function) {
    if (!would_help(work)) {
      co_return function();
    }
    const auto result = std::make_shared<std::optional<Result>>();
    Future<> done = run([result, function = std::move(function)]() mutable { result->emplace(function()); });
    co_await done;
    co_return std::move(**result);
  }
};

}  // namespace mosaic
