#include "dht/liveness/neighbours.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace mosaic::dht {
namespace {

// What a stall loses with each round of heartbeats.
constexpr int kStallFadesBy = 32;
// The excuse must outrun the silence of a member whose queue began to grow before this peer felt anything.
constexpr Duration kExcuseForEachCongestedBeat = kLease;
constexpr int kExcuseForStall = 10;
// So many among a peer's neighbours are no sign of an overload.
constexpr size_t kBadLinesByChance = 2;

}  // namespace

const Neighbour& Neighbours::operator[](Incarnation run) const {
  static const Neighbour kStranger;
  const auto found = all_.find(run);
  return found == all_.end() ? kStranger : found->second;
}

Neighbour& Neighbours::edit(Incarnation run, Time now) {
  Neighbour& found = all_[run];
  found.last_used = now;
  return found;
}

void Neighbours::tick(Time now, bool is_congested, double scale) {
  // Hearsay lingers, so it does not add up.
  overload_ = std::clamp(overload_ + (is_congested ? kExcuseForEachCongestedBeat : -kHeartbeatInterval),
                         do_most_have_queues(now) ? kExcuseForEachCongestedBeat : 0us, kGraceInOutage);
  scale_ = scale;
  awake_since_ = has_stalled(now) ? now : awake_since_;
  last_beat_ = now;
  busy_until_ = is_congested ? now + kLongestReply : busy_until_;
  round_trip_ = std::exchange(quickest_, std::nullopt).value_or(round_trip_);
  std::erase_if(all_, [&](const auto& entry) { return now > entry.second.last_used + kForgetNeighbourAfter; });
  for (auto& [run, known] : all_) {
    known.stall = known.stall > kLateAfter ? known.stall - (known.stall / kStallFadesBy) : 0s;
  }
}

bool Neighbours::do_most_have_queues(Time now) const {
  size_t heard = 0;
  size_t queued = 0;
  for (const Neighbour& known : all_ | std::views::values) {
    if (known.said_at > now - kLongestReply) {
      ++heard;
      queued += known.said.busy() || known.recent_round_trip(now) > kMissedBeat ? 1 : 0;
    }
  }
  return queued > kBadLinesByChance && 2 * queued > heard;
}

Duration Neighbours::excuse(Duration stall) const {
  return scaled(std::clamp(kExcuseForStall * stall, overload_, kGraceInOutage));
}

void Neighbours::note_demand(Time now) {
  if (now >= std::exchange(idle_from_, now + kDemandLasts)) {
    on_demand_();
  }
}

Duration Neighbours::unheard_for(const Member& member, Time now) const {
  return has_stalled(now) ? 0s : now - std::max(awake_since_, (*this)[member].heard);
}

Duration Neighbours::unanswered_for(Incarnation run, Time now) const {
  return now - std::max(awake_since_, (*this)[run].unanswered_since.value_or(now));
}

Duration Neighbours::lateness(Incarnation run, Time now) const {
  return std::max(unanswered_for(run, now), (*this)[run].recent_round_trip(now) - stretch(0s));
}

}  // namespace mosaic::dht
