// How long a busy holder gathers writes before it passes them on and syncs. The more peers there are, the less of each
// publish one of them gets, and the longer a batch takes to gather.
#pragma once

#include <algorithm>
#include <array>

#include "dht/context.h"

namespace mosaic::dht {

enum class Haste : uint8_t {
  // Few holders are asked, or for the second time. Hurrying them costs little, and later steps wait for it.
  prompt,
  // For a key that a whole network may be writing, such as a catalogue's, whose holders would always be flushing.
  crowded,
  // A wide write as its first holder passed it on. Shorter than that peer's gap, so that the two waits seldom add up.
  passed_on,
  // One of the many parcels of a wide write. Nearly all writes of a large network are these.
  patient,
};

inline constexpr std::array kHastes = {Haste::prompt, Haste::crowded, Haste::passed_on, Haste::patient};

inline Duration flush_gap(const Context& context, Haste haste) {
  constexpr Duration kShortest = 40ms;
  constexpr std::array<Duration, kHastes.size()> kForEachPeer = {500us, 500us, 500us, 1500us};
  constexpr std::array<Duration, kHastes.size()> kLongest = {100ms, 250ms, 250ms, 750ms};
  const auto index = static_cast<size_t>(haste);
  return std::clamp(kForEachPeer.at(index) * static_cast<int64_t>(context.directory.peer_count()), kShortest,
                    kLongest.at(index));
}

// Keeps flushes a gap apart, after a burst that lets a lone publish through without any wait.
class FlushPace {
 public:
  explicit FlushPace(const Context& context) : context_(context) {}

  Time next_for(Haste haste) const {
    return std::max(context_.now(), debt_until_.at(static_cast<size_t>(haste)) - burst(haste));
  }

  void count_flush() {
    const Time now = context_.now();
    for (const Haste haste : kHastes) {
      Time& until = debt_until_.at(static_cast<size_t>(haste));
      until = std::clamp(until, now, now + burst(haste)) + flush_gap(context_, haste);
    }
  }

 private:
  Duration burst(Haste haste) const {
    // With few holders, one client's removals in a row all meet the same ones.
    const bool is_long = haste <= Haste::crowded && context_.directory.peer_count() < kLeastPeersForTeams;
    const int flushes = haste == Haste::patient ? 4 : 12;
    return (is_long ? 48 : flushes) * flush_gap(context_, haste);
  }

  const Context& context_;
  // Each flush moves these on by one gap. A write waits while its own is more than a burst ahead of the clock.
  std::array<Time, kHastes.size()> debt_until_{};
};

}  // namespace mosaic::dht
