#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <utility>

#include "dht/key.h"

namespace mosaic::dht {

// The keys that this peer has lately learned to have taken over data from others. It counts them, since its clock may
// stand still.
class RecentHandovers {
 public:
  uint64_t count() const { return count_; }

  void add(Key key) {
    if (count_++ % kKept == 0) {
      older_ = std::exchange(newer_, {});
    }
    newer_[key] = count_;
  }

  // Whether the key may have been added since `count` returned that.
  bool has_since(Key key, uint64_t count) const {
    const auto is_in = [&](const Numbers& numbers) {
      const auto found = numbers.find(key);
      return found != numbers.end() && found->second > count;
    };
    return count < count_ && (count_ - count > kKept || is_in(newer_) || is_in(older_));
  }

 private:
  using Numbers = boost::unordered_flat_map<Key, uint64_t, std::hash<Key>>;
  static constexpr uint64_t kKept = 1024;

  uint64_t count_ = 0;
  Numbers newer_;
  Numbers older_;
};

}  // namespace mosaic::dht
