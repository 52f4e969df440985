// Builds some words' lists at their full length with the store's own code, and looks up the queries' descriptors.
#pragma once

#include "bench/density/strangers.h"

namespace mosaic::bench {

// A lookup that a search for a hard copy makes.
struct Probe {
  index::Word word{};
  vision::Code code{};
  // The original's nearest posting, if it has one in the word.
  bool has_truth = false;
  vision::Code truth{};
  uint64_t subject = 0;
};

// Those in `words` words, which are drawn by the true matches that they hold. A word's probes lie together.
std::vector<Probe> choose_probes(const Setting& setting, size_t copies, size_t words);

// What a probe met.
struct Outcome {
  // The scale is the distance of the list's nearest stranger at this rank.
  static constexpr size_t kScaleRank = 16;

  struct Answer {
    bool has_truth = false;
    uint8_t stranger_count = 0;
    std::array<uint16_t, kHits> strangers{};
    uint16_t background = 0;
    uint32_t signatures = 0;
  };

  uint32_t list_length = 0;
  float scale = 0;
  // As in a Falloff.
  float slope = 0;
  bool has_truth = false;
  uint16_t truth_distance = 0;
  // A scan of the whole list would have given the truth a vote.
  bool is_reachable = false;
  std::array<Answer, kEfforts.size()> answers{};
};

// Each sample's list is `growth` times as long as the strangers made it. Probes of other words are left out.
std::vector<Outcome> probe_full_lists(const Setting& setting, std::span<const WordSample> samples, double growth,
                                      std::span<const Probe> probes);

}  // namespace mosaic::bench
