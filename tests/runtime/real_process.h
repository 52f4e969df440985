// A real runtime on a folder of its own.
#pragma once

#include <gtest/gtest.h>

#include "runtime/real/process.h"

namespace mosaic::real {

inline constexpr Address kAnyLoopbackPort{.host = 0x7f000001, .port = 0};

class RealProcess : public ::testing::Test {
 protected:
  ~RealProcess() override {
    process.reset();
    std::filesystem::remove_all(folder);
  }

  static std::filesystem::path new_folder() {
    std::string name = std::filesystem::temp_directory_path() / "mosaic-test-XXXXXX";
    return mkdtemp(name.data());
  }

  template <typename T>
  T wait(Future<T> future) {
    T result{};
    TaskScope scope;
    scope.spawn([](Future<T> awaited, T* out, Process* running) -> Task<> {
      *out = co_await awaited;
      running->stop();
    }(std::move(future), &result, &*process));
    process->run();
    return result;
  }

  Runtime& runtime() { return process->runtime(); }

  std::filesystem::path folder = new_folder();
  std::optional<Process> process{Options{.data = folder / "data", .listen = kAnyLoopbackPort}};
};

}  // namespace mosaic::real
