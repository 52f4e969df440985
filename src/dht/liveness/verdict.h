// What one peer makes of a range's members, as a pure function of what it has seen and been told. Nothing that is
// promised rests on it. See journal/fences.md.
#pragma once

#include <span>
#include <vector>

#include "dht/liveness/neighbours.h"

namespace mosaic::dht {

struct Evidence {
  const Neighbours& neighbours;
  const PeerInfo& self;
  Time now;
  Duration running_for = Duration::max();
  Duration congestion{};
};

struct Standing {
  // A holder that an inquest has just found late, while there are writes for it to hold up.
  bool is_slow = false;
  // Since it was last known to be there, less its Neighbours::excuse.
  Duration unheard{};
  // How long heartbeats to it have gone unanswered. Only the first holder sends them to every witness.
  Duration unanswered{};
  // The part of that in which it has answered no trial and no other holder either, less the same.
  Duration unreached{};
  // See Neighbour. The first does not go back beyond its `starved_at`.
  std::optional<Duration> on_time = std::nullopt;
  Time kept_up_at{};
  // Its line has lately failed, and may only be clear for want of load.
  bool has_bad_line = false;
};

struct RangeVerdict {
  // By place.
  std::vector<Standing> members;
  // How much longer than usual a member must be silent to count as dead. Zero unless the network is congested, all the
  // holders keep stalling, or no write is waiting and a stall is likely.
  Duration doubt{};
  // This peer has lately been congested, or all the holders stall. Whatever can wait, should.
  bool all_are_late = false;
  // Since any holder was heard.
  Duration holders_unheard = Duration::max();
  // What to add to a wait that suits a quick network.
  Duration slack{};

  std::vector<size_t> slow_holders() const;
  // For a witness: whether the first holder's check on it is overdue.
  bool misses_holders() const { return holders_unheard >= kHoldersMissedAfter + slack; }
};

// A member's silence counts from its `known_since` at the earliest.
RangeVerdict judge(const Config& config, std::span<const Time> known_since, const Evidence& evidence);

}  // namespace mosaic::dht
