#pragma once

#include <cstddef>
#include <functional>

namespace mosaic::extractor {

// Those that this process may run on, up to `most`.
int usable_cores(int most);

// Calls `work` with each number below `count`, in this thread and in others, and throws what any call has thrown.
// It does not wait for a thread that has not begun, so a machine without an idle core loses little.
void share_out(size_t count, int most_threads, const std::function<void(size_t)>& work);

void side_by_side(const auto& one, const auto& other) {
  share_out(2, 2, [&](size_t number) { number == 0 ? one() : other(); });
}

}  // namespace mosaic::extractor
