#include "transport/congestion_meter.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <utility>

namespace mosaic::transport {
namespace {

// A report counts until the next heartbeat is due.
constexpr Duration kMemory = 1200ms;
// Peers that have fallen quiet count as content, or the last few that speak would be a majority.
constexpr Duration kQuietPeersCount = 30s;
// A search needs every range, so it is the busier peers that count: a fifth of them, and enough more that a sample
// seldom has as many by chance where only one machine of twelve is slow. A majority is always enough.
constexpr size_t kReportsForEachBusy = 5;
constexpr size_t kBusyByChance = 4;
// Fewer count as far as most others queue too. Then they are the hot spots of an overload, and not just slow.
constexpr int kFewOverMost = 6;
constexpr size_t kMachinesToOutvoteOne = 3;
// A search bears this long, on top of its round trips. That counts for so long at its peer, and at those that hear it.
constexpr Duration kBearableSearch = 200ms;
constexpr int kRoundTripsOfASearch = 2;
constexpr Duration kLatenessTold = 3s;
constexpr Duration kLatenessHeeded = 5s;
// A short queue overflows before it is long, so losses are a strain once most searches take this many times what they
// bear. Lines that merely lose datagrams delay them less.
constexpr double kLatenessOfOverflow = 2;
// The last replies to a search are those of slow peers, and for about this long they look like a queue at this end.
constexpr Duration kStragglersTrickle = 500ms;
// The congestion fades, or hedges would fill each lull.
constexpr Duration kMostRemembered = 120ms;
constexpr int kTimeForEachFade = 14;
constexpr Duration kCongested = 30ms;

template <typename Figure>
using Figures = boost::container::static_vector<std::pair<Figure, Address>, 32>;

// The highest that `enough` of them reach, or a majority. Of three machines or more, none decides that alone.
// REQUIRES: the highest come first.
template <typename Figure>
Figure reached_by(Figures<Figure> figures, size_t enough, const Machines& machines) {
  const auto needed = [&] { return std::min((figures.size() / 2) + 1, enough); };
  // One alone says nothing.
  const auto reached = [&] { return figures.size() < 2 ? Figure{} : figures[needed() - 1].first; };
  const Figure by_all = reached();
  if (by_all == Figure{}) {
    return by_all;
  }
  const auto machine_of = [&machines](Address peer) {
    const auto found = machines.find(peer);
    return found == machines.end() ? std::nullopt : std::optional(found->second);
  };
  boost::container::flat_map<uint32_t, size_t> peers_on;
  for (const auto& [figure, peer] : figures) {
    if (const std::optional<uint32_t> machine = machine_of(peer)) {
      ++peers_on[*machine];
    }
  }
  const auto largest = std::ranges::max_element(peers_on, {}, [](const auto& entry) { return entry.second; });
  if (peers_on.size() < kMachinesToOutvoteOne || largest->second < needed()) {
    return by_all;
  }
  const auto is_there = [&](const auto& entry) { return machine_of(entry.second) == largest->first; };
  figures.erase(std::ranges::remove_if(figures, is_there).begin(), figures.end());
  return std::min(by_all, reached());
}

}  // namespace

template <typename Figure>
Figure CongestionMeter::reached_elsewhere(Figure Report::* figure) const {
  const Time now = clock_.now();
  Figures<Figure> figures;
  for (const Heard& heard : heard_) {
    if (now <= heard.at + kQuietPeersCount) {
      figures.emplace_back(now <= heard.at + kMemory ? heard.report.*figure : Figure{}, heard.from);
    }
  }
  // The usual case, in which nothing needs sorting.
  if (std::ranges::count_if(figures, [](const auto& entry) { return entry.first > Figure{}; }) < 2) {
    return {};
  }
  std::ranges::sort(figures, std::greater());
  const auto by = [&](size_t enough) { return reached_by(figures, enough, machines_); };
  return std::max(by(kBusyByChance + (figures.size() / kReportsForEachBusy)),
                  std::min<Figure>(by(kBusyByChance), kFewOverMost * by(kPeersHeard)));
}

Address CongestionMeter::place_of(Address peer) const {
  const auto known = machines_.find(peer);
  return known == machines_.end() ? peer : Address{.host = known->second};
}

double CongestionMeter::strain_at_worst() const {
  const auto worst_but_at = [this](std::optional<Address> place) {
    std::pair<double, Address> worst;
    for (const Heard& heard : heard_) {
      if (heard.report.strain > worst.first && clock_.now() <= heard.at + kMemory && place_of(heard.from) != place) {
        worst = {heard.report.strain, place_of(heard.from)};
      }
    }
    return worst;
  };
  return worst_but_at(worst_but_at(std::nullopt).second).first;
}

void CongestionMeter::add_round_trip(Address to, Duration round_trip, bool is_regular) {
  // Arrivals are stamped by the calendar, which can jump. A negative distance would pass for a queue for many minutes.
  if (round_trip < 0us) {
    return;
  }
  line_.add_round_trip(place_of(to), round_trip);
  if (is_regular) {
    line_.time_path(to, round_trip);
  }
}

void CongestionMeter::add_search(Duration took) {
  own_lateness_ = 1.0 * took / (kBearableSearch + (kRoundTripsOfASearch * line_.reach()));
  answered_at_ = clock_.now();
}

void CongestionMeter::add_report(Address from, const Report& report) {
  const Time now = clock_.now();
  heard_[from.packed() % heard_.size()] = {from, now, report};
  if (report.lateness) {
    lateness_.add(from, *report.lateness, now);
  }
}

void CongestionMeter::add_own_wait(Duration waited) {
  if (!thread_.add(waited)) {
    return;
  }
  const Duration elapsed = clock_.now() - std::exchange(judged_at_, clock_.now());
  const double of_searches =
      lateness_.reached_by_most(std::max<size_t>(lateness_.size(), 2), judged_at_ - kLatenessHeeded);
  in_line_ = line_.standing();
  if (line_.loses_much()) {
    in_line_ = std::max(
        in_line_, std::chrono::duration_cast<Duration>(Pressure::kBearableQueue * of_searches / kLatenessOfOverflow));
  }
  elsewhere_ =
      std::max(reached_elsewhere(&Report::queue), std::min(elsewhere_, kMostRemembered) - (elapsed / kTimeForEachFade));
  const double at_worst = strain_at_worst();
  if (at_worst > 2) {
    line_.note_queues_elsewhere();
  }
  if (in_line_ < Pressure::kBearableQueue) {
    line_was_clear_at_ = judged_at_;
  }
  const Duration in_own_line = at_worst > 1 || judged_at_ > line_was_clear_at_ + kStragglersTrickle ? in_line_ : 0us;
  // A queue here alone bears twice as much, at any size.
  pressure_.note({.here = (1.0 * (in_own_line + thread_.standing()) / Pressure::kBearableQueue) - 1,
                  .at_worst = at_worst,
                  .at_many = reached_elsewhere(&Report::strain),
                  .of_searches = of_searches,
                  .suspects_queue = suspects_queue()});
}

CongestionMeter::Report CongestionMeter::report() const {
  const Duration in_thread = thread_.standing();
  // Without pressure, a bearable delay on the line may as well be a longer path, and nobody should wait for that.
  const Duration doubt = pressure_.level_to_tell() > 0 ? 0us : Pressure::kBearableQueue;
  return {.queue = std::max(in_line_ - doubt, 0us) + in_thread,
          .strain = pressure_.strain_of(in_line_, in_thread),
          .lateness = clock_.now() <= answered_at_ + kLatenessTold ? std::optional(own_lateness_) : std::nullopt};
}

Duration CongestionMeter::congestion() const {
  return clock_.now() > judged_at_ + kMemory ? 0us : std::max(report().queue, elsewhere_);
}

bool CongestionMeter::suspects_queue() const {
  return congestion() >= kCongested || line_.suspected() >= 2 * kCongested;
}

bool CongestionMeter::is_congested() const { return suspects_queue() || pressure_.has_lasted(); }

}  // namespace mosaic::transport
