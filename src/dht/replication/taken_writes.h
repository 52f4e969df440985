// The writes that a first holder has stored of late, and whose writers may yet send them again.
#pragma once

#include <deque>
#include <unordered_set>
#include <utility>

#include "dht/entry.h"
#include "runtime/clock.h"
#include "runtime/hash.h"

namespace mosaic::dht {

class TakenWrites {
 public:
  bool contains(const Batch& batch) const { return hashes_.contains(hash64(batch.bytes())); }

  void add(const Batch& batch, Time now) {
    while (!by_age_.empty() && (by_age_.size() >= kMost || now - by_age_.front().first > kKeptFor)) {
      hashes_.erase(by_age_.front().second);
      by_age_.pop_front();
    }
    if (const auto [hash, is_new] = hashes_.insert(hash64(batch.bytes())); is_new) {
      by_age_.emplace_back(now, *hash);
    }
  }

 private:
  // Longer than any client's deadline.
  static constexpr Duration kKeptFor = 2min;
  static constexpr size_t kMost = 65536;

  std::deque<std::pair<Time, uint64_t>> by_age_;
  std::unordered_set<uint64_t> hashes_;
};

}  // namespace mosaic::dht
