#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "dht/key.h"

namespace mosaic::dht {

// A three-level tree over the ring. A node's digest is the XOR of the hashes of the facts below it.
class DigestTree {
 public:
  static constexpr uint32_t kFanOut = 32;
  static constexpr uint32_t kFirstLeaf = 1 + kFanOut;
  static constexpr uint32_t kNodeCount = kFirstLeaf + (kFanOut * kFanOut);

  static uint32_t first_child(uint32_t node) { return (node * kFanOut) + 1; }
  static bool is_leaf(uint32_t node) { return node >= kFirstLeaf && node < kNodeCount; }
  static Range places_of(uint32_t leaf) { return {Key{uint64_t{leaf - kFirstLeaf} << (64 - kLeafDepth)}, kLeafDepth}; }

  // Adds a fact, or removes one that was added.
  void toggle(Key place, uint64_t hash);
  uint64_t digest(uint32_t node) const { return digests_[node]; }
  // REQUIRES: node < kFirstLeaf.
  std::string_view children(uint32_t node) const;

 private:
  static constexpr uint8_t kLeafDepth = 10;

  std::array<uint64_t, kNodeCount> digests_{};
};

}  // namespace mosaic::dht
