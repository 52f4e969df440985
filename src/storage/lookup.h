// What a holder is asked about one query descriptor, and what it answers.
#pragma once

#include <array>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <span>

#include "dht/key.h"
#include "storage/posting.h"
#include "storage/roll_call.h"
#include "vision/code.h"

namespace mosaic::storage {

inline constexpr uint8_t kMaxHits = 255;
inline constexpr uint8_t kDefaultEffort = 4;
// Whoever wants more than kMaxHits asks for each of these shares of the images in turn.
inline constexpr uint8_t kSlices = 8;

// Narrows a lookup to the postings that have its very code within one place of `ordinal`. All are examined, however
// many share the code, and the hits are the first from `first_image` on.
struct TwinFilter {
  static constexpr uint16_t kOff = UINT16_MAX;

  dht::Key first_image{};
  uint16_t ordinal = kOff;

  bool is_on() const { return ordinal != kOff; }
  bool admits(const Hit& hit) const {
    return !is_on() || (hit.distance == 0 && hit.image >= first_image && std::abs(hit.ordinal - ordinal) <= 1);
  }
  bool operator==(const TwinFilter&) const = default;
};

// A lookup stops once it has read so many postings whole. Ordinary ones read about as many as they want hits.
inline constexpr size_t kMostExaminedPostings = size_t{1} << 16;

struct Lookup {
  dht::Key word{};
  vision::Code code{};
  uint8_t wanted_hits = 4;
  // Scans one and a half cells of about 100 postings for each unit, and more if many hits are wanted or the collection
  // has millions of images. Even the least effort finds a posting that has the very same code, unless `wanted_hits`
  // other images have it too or the answer is cut short.
  uint8_t effort = kDefaultEffort;
  TwinFilter twins{};
  // Admits only the images whose key leaves this remainder of kSlices. Not together with `twins`.
  std::optional<uint8_t> slice{};
  // With one, the answer has a roll and no hits, and the four above mean nothing.
  std::optional<RollCall> roll{};
  // The holder sets this: it does not travel. With the list's length it says how large the collection is.
  uint32_t vocabulary_words = 1;

  bool admits(const Hit& hit) const {
    return twins.admits(hit) && (!slice || static_cast<uint64_t>(hit.image) % kSlices == *slice);
  }
  bool operator==(const Lookup&) const = default;
};

struct Nearest {
  // Leaves the slots uninitialized: they are many, and few are used.
  Nearest() {}
  // Live postings in the list.
  uint64_t list_length = 0;
  // The typical squared distance from the code to unrelated postings nearby. It does not depend on the hits, and is
  // zero for an empty list.
  uint16_t background = 0;
  uint8_t hit_count = 0;
  // So many postings looked alike that not all were examined, and nearer ones may be among the rest.
  bool is_cut_short = false;
  // Only of a roll call.
  Roll roll;
  union {
    std::array<Hit, kMaxHits> hit_slots;
  };

  // Nearest first, and at most one for each image. The code decides ties, so that different lookups bring back
  // different copies of a picture that has too many.
  std::span<const Hit> hits() const { return {hit_slots.data(), hit_count}; }
};

}  // namespace mosaic::storage
