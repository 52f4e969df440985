#pragma once

#include <algorithm>
#include <cstddef>

namespace mosaic::dht {

// Every peer hears of a split or a move, so a large network makes one only for a load that hurts, and not for one that
// is merely uneven. A peer's reads a second are therefore compared with the mean peer's, or with this rate if that is
// more. Twice its greatest value takes a few hundredths of a core. The news grows with the peers that make it and with
// those that hear it, so in a small network the rate is next to nothing. See journal/harmless-reads.md.
constexpr double harmless_reads_per_second(size_t peers) {
  constexpr double kAmongMany = 125;
  constexpr double kManyPeers = 500;
  const double scale = std::min(1.0, static_cast<double>(peers) / kManyPeers);
  return kAmongMany * scale * scale;
}

}  // namespace mosaic::dht
