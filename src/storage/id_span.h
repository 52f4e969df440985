// Spans of a list's posting ids, as numbers.
#pragma once

#include <string>

#include "dht/digest.h"
#include "storage/posting.h"

namespace mosaic::storage {

// An id, or the end of them all.
using IdBound = __uint128_t;
inline constexpr uint32_t kIdBits = 80;
inline constexpr IdBound kIdsEnd = IdBound{1} << kIdBits;

struct IdSpan {
  IdBound from = 0;
  // Exclusive.
  IdBound until = kIdsEnd;
};

inline IdBound bound_of(PostingId id) { return (IdBound{static_cast<uint64_t>(id.image)} << 16) | id.ordinal; }
// REQUIRES: it is below the end.
inline PostingId id_at(IdBound bound) {
  return {dht::Key{static_cast<uint64_t>(bound >> 16)}, static_cast<uint16_t>(bound)};
}

// The word's postings below this bound are those that lie before the position.
inline IdBound bound_at(dht::Key key, std::string_view name, dht::Key word) {
  if (key != word || !name.starts_with(kPostingKind)) {
    return std::pair(key, name) < std::pair(word, std::string_view(&kPostingKind, 1)) ? 0 : kIdsEnd;
  }
  std::string padded(name);
  padded.resize(PostingName::kBytes);
  return bound_of(*PostingName::parse(padded)) + (name.size() > PostingName::kBytes ? 1 : 0);
}

inline IdSpan ids_in(const dht::Stretch& stretch, dht::Key word) {
  return {bound_at(stretch.from.key, stretch.from.name, word), bound_at(stretch.until.key, stretch.until.name, word)};
}

}  // namespace mosaic::storage
