// What the index tells operators.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "dht/peer_info.h"
#include "index/vocabulary/word.h"

namespace mosaic::index {

struct Audit {
  size_t postings = 0;
  // Over the postings: the fewest holders that really store one, and the fewest machines that those are on.
  size_t min_copies = 0;
  size_t min_machines = 0;
};

struct IndexStatus {
  // Of the vocabulary that this peer knows. `merges` counts the words that retired by merging.
  uint64_t words = 0;
  uint64_t digest = 0;
  uint64_t splits = 0;
  uint64_t merges = 0;
  uint64_t stripes = 0;
  // Handovers of words that this peer holds.
  uint64_t in_progress = 0;
  // The length at which a word splits at present.
  uint64_t split_at = 0;
  // By this peer, since it started.
  uint64_t postings_handed_over = 0;
};

struct HandoverReport {
  // "split", "merge" or "stripe".
  std::string rule;
  // "length", "traffic", "shrunk", "border" or "imported".
  std::string cause;
  // The share of the list that is saved at the successors, from 0 to 1.
  double progress = 0;
};

struct WordReport {
  Word word{};
  uint64_t postings = 0;
  // At the holder that serves most.
  double lookups_per_second = 0;
  // The first holder comes first.
  std::vector<dht::PeerInfo> holders;
  std::optional<HandoverReport> handover;
};

struct WordsReport {
  std::vector<WordReport> largest;
  std::vector<WordReport> busiest;
  std::vector<WordReport> handovers;
  // Each posting once, over the words of the peers that answered.
  uint64_t postings = 0;
  // False if some range had no first holder among them, or two.
  bool has_each_range_once = true;
  size_t peers_asked = 0;
  size_t peers_answered = 0;
};

}  // namespace mosaic::index
