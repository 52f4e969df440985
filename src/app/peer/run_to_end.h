#pragma once

#include "runtime/real/process.h"

namespace mosaic::app {

// For a peer that does not run yet. Nothing if the process is stopped first.
template <typename T>
std::optional<T> run_to_end(real::Process& process, Task<T> work) {
  std::optional<T> result;
  TaskScope scope;
  scope.spawn([](Task<T> task, real::Process* running, std::optional<T>* outcome) -> Task<> {
    *outcome = co_await task;
    running->stop();
  }(std::move(work), &process, &result));
  process.run();
  return result;
}

}  // namespace mosaic::app
