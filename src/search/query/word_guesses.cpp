#include "search/query/word_guesses.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <utility>

namespace mosaic::search {
namespace {

// The odds that an original lies beyond a border fall by a factor of e with each such distance from it, in steps of a
// code's level.
constexpr float kTypicalDrift = 0.75F;
// Borders more than this many drifts away are never crossed.
constexpr float kFarthestBorder = 3.5F;
// Every split lowers a path's chance, so paths that have only begun would all be followed first. Each is marked down
// for the splits still to come: by this much for every factor of e in the number of words. More would cost recall.
constexpr float kDoubtToCome = 0.1F;

}  // namespace

WordGuesses::WordGuesses(const index::Vocabulary& vocabulary, std::span<const vision::Code> codes,
                         std::span<const float> promises)
    : vocabulary_(vocabulary), codes_(codes) {
  const float doubt = kDoubtToCome * std::log(static_cast<float>(vocabulary.rough_word_count()));
  paths_.reserve(2 * codes.size());
  for (size_t i = 0; i < codes.size(); ++i) {
    paths_.push_back({promises[i] - doubt, doubt, static_cast<uint16_t>(i), index::kFirstWord});
  }
  std::ranges::make_heap(paths_, {}, &Path::log_chance);
}

WordGuesses::Path WordGuesses::take_likeliest() {
  std::ranges::pop_heap(paths_, {}, &Path::log_chance);
  const Path path = paths_.back();
  paths_.pop_back();
  return path;
}

std::optional<WordGuesses::Guess> WordGuesses::follow(const Path& path) {
  const index::Vocabulary::Fork fork = vocabulary_.next_fork(path.word);
  if (fork.split == nullptr) {
    return Guess{path.position, fork.word, fork.striped};
  }
  const std::span<const vision::Code> centres = fork.split->centres().codes();
  std::array<uint16_t, index::Plan::kMaxFanout> from_code;
  std::array<uint16_t, index::Plan::kMaxFanout> from_nearest;
  vision::distances(codes_[path.position], centres, from_code);
  const size_t nearest = std::min_element(from_code.begin(), from_code.begin() + centres.size()) - from_code.begin();
  vision::distances(centres[nearest], centres, from_nearest);

  // Each with the logarithm of its odds against the nearest centre.
  boost::container::static_vector<std::pair<size_t, float>, index::Plan::kMaxFanout> branches;
  float all_odds = 0;
  for (size_t i = 0; i < centres.size(); ++i) {
    // The plane halfway between the two centres is the border.
    const float apart = std::sqrt(std::max<float>(from_nearest[i], 1));
    const float drifts = static_cast<float>(from_code[i] - from_code[nearest]) / (2 * apart * kTypicalDrift);
    if (drifts < kFarthestBorder) {
      branches.emplace_back(i, -drifts);
      all_odds += std::exp(-drifts);
    }
  }
  const float settled = std::min(path.doubt, kDoubtToCome * std::log(static_cast<float>(centres.size())));
  const float nearest_log_chance = path.log_chance + settled - std::log(all_odds);
  for (const auto& [branch, log_odds] : branches) {
    paths_.push_back(
        {nearest_log_chance + log_odds, path.doubt - settled, path.position, fork.split->successor(branch)});
    std::ranges::push_heap(paths_, {}, &Path::log_chance);
  }
  return std::nullopt;
}

}  // namespace mosaic::search
