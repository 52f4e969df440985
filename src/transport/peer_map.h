#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::transport {

inline constexpr size_t kMaxPeersInPart = 13'200;

// Room for something about every peer of the largest network. A flat map doubles at 53,760 entries, which would cost a
// peer 4 MiB, so this is five maps that each stop just short of doubling. Their owner makes room in one that is full.
template <typename Key, typename Value>
class PeerMap {
 public:
  using Part = boost::unordered_flat_map<Key, Value>;
  static constexpr size_t kParts = 5;

  Part& part_for(Key key) { return parts_[index_for(key)]; }
  Value get(Key key, Value otherwise = {}) const {
    const Part& part = parts_[index_for(key)];
    const auto found = part.find(key);
    return found == part.end() ? otherwise : found->second;
  }
  size_t size() const {
    size_t sum = 0;
    for (const Part& part : parts_) {
      sum += part.size();
    }
    return sum;
  }

 private:
  static size_t index_for(Key key) { return hash64(bytes_of(key)) % kParts; }

  std::array<Part, kParts> parts_;
};

}  // namespace mosaic::transport
