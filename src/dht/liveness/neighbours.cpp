#include "dht/liveness/neighbours.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "dht/wire_time.h"

namespace mosaic::dht {
namespace {

// They must fit a heartbeat. If more neighbours than this are late, the fault is with this peer.
constexpr int kMaxCountsTold = 2048;
// What a stall loses with each round of heartbeats.
constexpr int kStallFadesBy = 32;
// The excuse must outrun the silence of a member whose queue began to grow before this peer felt anything.
constexpr Duration kExcuseForEachCongestedBeat = kLease;
constexpr int kExcuseForStall = 10;
// So many among a peer's neighbours are no sign of an overload.
constexpr size_t kBadLinesByChance = 2;

}  // namespace

const wire::Strikes::Count& count_of(const wire::Strikes& strikes, Incarnation run) {
  const auto found =
      std::ranges::find(strikes.counts(), static_cast<uint64_t>(run), &wire::Strikes::Count::incarnation);
  return found == strikes.counts().end() ? wire::Strikes::Count::default_instance() : *found;
}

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

Spell Neighbours::spell_between(const Member& one, const Member& other) const {
  const auto found = spells_.find(std::minmax(one.peer.incarnation, other.peer.incarnation));
  return found == spells_.end() ? Spell{} : found->second;
}

void Neighbours::tick(Time now, bool is_congested, double scale) {
  // Hearsay lingers, so it does not add up.
  overload_ = std::clamp(overload_ + (is_congested ? kExcuseForEachCongestedBeat : -kHeartbeatInterval),
                         do_most_have_queues(now) ? kExcuseForEachCongestedBeat : 0us, kGraceInOutage);
  scale_ = scale;
  awake_since_ = has_stalled(now) ? now : awake_since_;
  last_beat_ = now;
  busy_until_ = is_congested ? now + kStrikeLife : busy_until_;
  round_trip_ = std::exchange(quickest_, std::nullopt).value_or(round_trip_);
  std::erase_if(all_, [&](const auto& entry) { return now > entry.second.last_used + kForgetNeighbourAfter; });
  std::erase_if(spells_, [&](const auto& entry) { return now > entry.second.until + kForgetNeighbourAfter; });
  const auto is_forgiven = [&](Time struck) { return now - struck >= kStrikeLife; };
  for (auto& [run, known] : all_) {
    std::erase_if(known.line, is_forgiven);
    std::erase_if(known.batches, is_forgiven);
    known.stall = known.stall > kStrikeAfter ? known.stall - (known.stall / kStallFadesBy) : 0s;
  }
}

bool Neighbours::do_most_have_queues(Time now) const {
  size_t heard = 0;
  size_t queued = 0;
  for (const Neighbour& known : all_ | std::views::values) {
    if (known.said_at > now - kStrikeLife) {
      ++heard;
      queued += known.said.busy() || known.recent_round_trip(now) > kMissedBeat ? 1 : 0;
    }
  }
  return queued > kBadLinesByChance && 2 * queued > heard;
}

Duration Neighbours::excuse(Duration stall) const {
  return scaled(std::clamp(kExcuseForStall * stall, overload_, kGraceInOutage));
}

void Neighbours::strike(Incarnation run, std::vector<Time> Neighbour::* kind, Time now) {
  Neighbour& late = edit(run, now);
  late.on_time_since = now;
  (late.*kind).push_back(now);
  on_news_();
}

void Neighbours::hear(Incarnation speaker, const wire::Strikes& strikes, Time now) {
  Neighbour& known = edit(speaker, now);
  const wire::Strikes before = std::exchange(known.said, strikes);
  known.said_at = now;
  known.busy_since = strikes.busy() ? std::min(known.busy_since, now) : Time::max();
  for (const wire::Strikes::Count& count : strikes.counts()) {
    if (const Incarnation late{count.incarnation()}; count.line() > 0 || count.batches() > 0) {
      Spell& spell = spells_[std::minmax(speaker, late)];
      const wire::Strikes::Count& earlier = count_of(before, late);
      const bool has_grown = count.line() > earlier.line() || count.batches() > earlier.batches();
      spell = {.from = now > spell.until + stretch(kOpinionLife) ? now : spell.from,
               .until = now,
               .struck_at = std::max(spell.struck_at, has_grown ? now : now - kStrikeLife)};
    }
  }
  if (!strikes.counts().empty()) {
    on_news_();
  }
}

void Neighbours::note_demand(Time now) {
  if (now >= std::exchange(idle_from_, now + kDemandLasts)) {
    on_news_();
  }
}

wire::Strikes Neighbours::own_strikes(Time now, uint64_t held_to) const {
  wire::Strikes strikes;
  strikes.set_busy(is_busy(now));
  strikes.set_held_to(held_to);
  for (const auto& [run, known] : all_) {
    if ((!known.line.empty() || !known.batches.empty() || known.stall > 0s) && strikes.counts_size() < kMaxCountsTold) {
      wire::Strikes::Count& count = *strikes.add_counts();
      count.set_incarnation(static_cast<uint64_t>(run));
      count.set_line(known.line.size());
      count.set_batches(known.batches.size());
      count.set_stall_ms(to_wire_ms(known.stall));
    }
  }
  return strikes;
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
