#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace mosaic::search {

// Counts a request for as long as it runs, even if it is cancelled.
class InFlight {
 public:
  explicit InFlight(size_t& count) : count_(++count) {}
  InFlight(const InFlight&) = delete;
  InFlight& operator=(const InFlight&) = delete;
  ~InFlight() { --count_; }

  bool over(size_t limit) const { return count_ > limit; }

 private:
  size_t& count_;
};

// How many requests may run at once, if each needs `bytes_per_second_each` to end in time. An upload limit of zero is
// none.
inline size_t requests_that_fit(uint64_t upload_bytes_per_second, uint64_t bytes_per_second_each, size_t most) {
  return upload_bytes_per_second == 0 ? most
                                      : std::clamp<size_t>(upload_bytes_per_second / bytes_per_second_each, 1, most);
}

}  // namespace mosaic::search
