// Streams strangers past the queries. Memory does not grow with their number.
#pragma once

#include <span>

#include "bench/density/questions.h"

namespace mosaic::bench {

struct Neighbour {
  index::Word word{};
  uint32_t stranger = 0;
  // Alike for the views of one photograph.
  uint32_t family = 0;
  uint16_t ordinal = 0;
  uint16_t distance = UINT16_MAX;

  bool exists() const { return distance != UINT16_MAX; }
};

// Of one query descriptor, in its ten likeliest words. Nearest first, and one for each family.
using Neighbours = std::array<Neighbour, 32>;

// Some codes of a word.
struct WordSample {
  index::Word word{};
  // All that the strangers had in the word, which may be more than `codes` holds.
  uint64_t postings = 0;
  std::array<vision::Code, 1500> codes{};

  std::span<const vision::Code> members() const { return std::span(codes).first(std::min(postings, codes.size())); }
};

// The neighbours of each descriptor of each copy in turn, among the strangers from `first` to just before `end`. Also
// fills the samples of their words.
std::vector<Neighbours> stream_strangers(const Setting& setting, std::span<const Copy> copies, size_t first, size_t end,
                                         std::span<WordSample> samples);

// Carries a descriptor's distances on to more strangers than were streamed. This is extrapolation.
struct Falloff {
  // The logarithm of the squared distance at kAnchorRank, and how much it falls for each factor e of strangers.
  float anchor = 0;
  float slope = 0;

  static constexpr double kAnchorRank = 19;

  // Of the stranger at `rank` among the streamed ones, which may be far below one. The fall has always slowed so far:
  // its inverse grows by `bend` for each factor e. A bend of zero is the worst case.
  double log_distance(double rank, double bend) const;
};

std::vector<Falloff> falloffs_of(std::span<const Neighbours> neighbours);

}  // namespace mosaic::bench
