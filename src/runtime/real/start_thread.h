#pragma once

#include <system_error>
#include <thread>
#include <utility>
#include <vector>

namespace mosaic::real {

// False if the system refuses one more, as it may at any moment: other programs share the limit on tasks.
template <typename Function>
bool start_thread(std::vector<std::jthread>& threads, Function function) {
  try {
    threads.emplace_back(std::move(function));
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace mosaic::real
