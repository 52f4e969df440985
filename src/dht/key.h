#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace mosaic::dht {

// A place on the ring. Callers make keys by hashing.
enum class Key : uint64_t {};

// Counts a range's configurations. Both halves of a split continue the count, so it only grows for any one key.
using Epoch = uint32_t;

// The keys that share their first `depth` bits with `first`. Two ranges are nested or disjoint.
struct Range {
  static constexpr uint8_t kMaxDepth = 40;

  Key first{};
  uint8_t depth = 0;

  static Range around(Key key, uint8_t depth) { return {Key{static_cast<uint64_t>(key) & ~span_mask(depth)}, depth}; }
  Key last() const { return Key{static_cast<uint64_t>(first) | span_mask(depth)}; }
  bool contains(Key key) const { return first <= key && key <= last(); }
  bool overlaps(Range other) const { return contains(other.first) || other.contains(first); }
  Range lower_half() const { return around(first, depth + 1); }
  Range upper_half() const { return around(last(), depth + 1); }
  // As users see it and type it: "a000000000000000/3".
  std::string text() const;
  auto operator<=>(const Range&) const = default;

 private:
  static uint64_t span_mask(uint8_t depth) { return ~uint64_t{0} >> depth; }
};

}  // namespace mosaic::dht
