#pragma once

#include <vector>

#include "dht/directory/ring_table.h"
#include "dht/peer_info.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::dht {

// Finds peers by a value that several may share, in 16 bytes for each.
class PeerIndex {
 public:
  void add(uint64_t value, PeerId peer) { rows_.put({order_of(value, peer).first, peer}); }
  void remove(uint64_t value, PeerId peer) {
    if (rows_.find(order_of(value, peer)) != nullptr) {
      rows_.erase(order_of(value, peer));
    }
  }
  // Values are hashed, so now and then it includes a peer with another.
  std::vector<PeerId> find(uint64_t value) const {
    std::vector<PeerId> found;
    rows_.ascend({prefix_of(value), 0}, [&](const Row& row) {
      const bool matches = (row.place & kPrefix) == prefix_of(value);
      if (matches) {
        found.push_back(row.peer);
      }
      return matches;
    });
    return found;
  }

 private:
  struct Row {
    uint64_t place;
    PeerId peer;

    RingOrder order() const { return {place, 0}; }
  };
  static constexpr uint64_t kPrefix = ~uint64_t{0} << 32;

  static uint64_t prefix_of(uint64_t value) { return hash64(bytes_of(value)) & kPrefix; }
  static RingOrder order_of(uint64_t value, PeerId peer) {
    return {prefix_of(value) | (hash64(bytes_of(peer)) & ~kPrefix), 0};
  }

  RingTable<Row> rows_;
};

}  // namespace mosaic::dht
