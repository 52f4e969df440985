#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "index/upkeep/word_policy.h"
#include "tools/load/corpus.h"

namespace mosaic::tools::load {

struct SeedOptions {
  // A shorter list has too few codes to train on.
  static constexpr double kLeastSplit = 100;

  // Of the network that the seed is for.
  size_t peers = 1;
  // Replaces the length at which such a network would split a word.
  std::optional<uint64_t> split_at;

  // For a collection with so many postings.
  index::Limits limits_for(size_t postings) const;
};

// The words that the peers' own rule would make of the codes.
index::Vocabulary train_seed_vocabulary(std::vector<vision::Code> codes, const SeedOptions& options);
// The same for all the preload's codes, which it holds in memory.
index::Vocabulary train_seed_vocabulary(const Corpus& corpus, const SeedOptions& options);

}  // namespace mosaic::tools::load
