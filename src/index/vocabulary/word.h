#pragma once

#include <cstdint>
#include <optional>

#include "dht/key.h"

namespace mosaic::index {

// A word's id is also its key in the DHT.
using Word = dht::Key;

// The word that every network starts with.
inline constexpr Word kFirstWord{0x6d6f736169632e31};

// Where a code belongs, by the retirements that one peer knows.
struct Quantized {
  static constexpr uint32_t kNoBorder = UINT32_MAX;

  // If `striped`, the word that was striped: looking it up asks every stripe.
  Word word{};
  bool striped = false;
  // From the code to the nearest border, in sixteenths of a code's step. Not squared.
  uint32_t margin = kNoBorder;
  // The word beyond that border, unless it is striped.
  std::optional<Word> second;
};

}  // namespace mosaic::index
