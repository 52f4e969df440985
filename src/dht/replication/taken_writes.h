// The writes that a first holder has stored of late, and whose writers may yet send them again.
#pragma once

#include <deque>
#include <unordered_map>
#include <utility>

#include "dht/dht.h"
#include "runtime/clock.h"
#include "runtime/hash.h"

namespace mosaic::dht {

class TakenWrites {
 public:
  // Null unless it was taken.
  const Receipts* find(const Batch& batch) const {
    const auto found = by_hash_.find(hash64(batch.bytes()));
    return found == by_hash_.end() ? nullptr : &found->second;
  }

  void add(const Batch& batch, Receipts receipts, Time now) {
    while (!by_age_.empty() && (by_age_.size() >= kMost || now - by_age_.front().first > kKeptFor)) {
      by_hash_.erase(by_age_.front().second);
      by_age_.pop_front();
    }
    if (const auto [taken, is_new] = by_hash_.try_emplace(hash64(batch.bytes()), std::move(receipts)); is_new) {
      by_age_.emplace_back(now, taken->first);
    }
  }

 private:
  // Longer than any client's deadline.
  static constexpr Duration kKeptFor = 2min;
  static constexpr size_t kMost = 65536;

  std::deque<std::pair<Time, uint64_t>> by_age_;
  std::unordered_map<uint64_t, Receipts> by_hash_;
};

}  // namespace mosaic::dht
