// Every peer hears of a split or a move, so a large network makes one only for a load that hurts, and not for one that
// is merely uneven. See journal/harmless-reads.md.
#pragma once

#include <algorithm>
#include <cstddef>

namespace mosaic::dht {

// The news grows with the peers that make it and with those that hear it, so in a small network it is next to nothing.
constexpr double cost_of_news(size_t peers) {
  constexpr double kManyPeers = 500;
  const double scale = std::min(1.0, static_cast<double>(peers) / kManyPeers);
  return scale * scale;
}

// A peer's reads are compared with the mean peer's, or with this rate if that is more. Twice its greatest value takes a
// few hundredths of a core.
constexpr double harmless_reads_per_second(size_t peers) { return 125 * cost_of_news(peers); }

// A peer may store this much more than the mean one, however many times as much that is.
constexpr double harmless_excess_bytes(size_t peers) { return (1 << 20) * cost_of_news(peers); }

}  // namespace mosaic::dht
