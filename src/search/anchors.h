// The descriptors that a search looks up in their codes' own words, where every vocabulary leads. A publish leaves
// their postings there, so a copy with one descriptor changed finds them whatever either peer knew of the vocabulary.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace mosaic::search {

// So many of the likeliest descriptors are always asked.
inline constexpr size_t kCertainDescriptors = 6;

// Those that a search for twins asks, of a query with so many descriptors: from the last ordinal, which any further
// descriptor of an image moves, to the middle one.
inline std::vector<uint16_t> twin_ordinals(size_t descriptors) {
  constexpr size_t kLookups = 8;
  std::vector<uint16_t> ordinals;
  const size_t step = std::max<size_t>(1, descriptors / (2 * kLookups));
  for (size_t back = 0; back < descriptors && ordinals.size() < kLookups; back += step) {
    ordinals.push_back(static_cast<uint16_t>(descriptors - 1 - back));
  }
  return ordinals;
}

}  // namespace mosaic::search
