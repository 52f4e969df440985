#include "transport/congestion_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::transport {
namespace {

// A report counts until the next heartbeat is due.
constexpr Duration kMemory = 1200ms;
// A queue delivers all the time, so none stands that nobody has reported for this long.
constexpr Duration kReportsOfAQueueApart = 300ms;
// One datagram that is less late may only have taken a longer path.
constexpr Duration kLongestNewPath = 150ms;
// A lower level may itself be the doing of longer paths.
constexpr double kLevelOfNoDoubt = 0.5;
// Among hundreds of machines a few always queue, so each of these takes a share of the places that have been heard.
constexpr double kStrainOfAQueue = 2;
constexpr size_t kPlacesForEachQueueing = 7;
constexpr double kStrainOfASwampedMachine = 8;
constexpr size_t kPlacesForEachSwamped = 5;
// Such machines are heard seldom.
constexpr Duration kSeveralRemembered = 4s;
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
constexpr Duration kLatenessTold = 1s;
constexpr Duration kLatenessHeeded = 5s;
// A short queue overflows before it is long. These shares of losses are a strain of one, as far as they make most
// searches that late. Lines that merely lose datagrams do so one by one, and delay searches less.
constexpr double kBearableLossInRuns = 0.025;
constexpr double kLatenessOfRuns = 1.0 / 3;
constexpr double kBearableLoss = 0.06;
constexpr double kLatenessOfLoss = 2;
constexpr double kMostStrainOfLosses = 5;
// The congestion fades, or hedges would fill each lull.
constexpr Duration kMostRemembered = 120ms;
constexpr int kTimeForEachFade = 14;
constexpr Duration kCongested = 30ms;

template <typename Figure>
using Figures = boost::container::static_vector<std::pair<Figure, Address>, 32>;

// The highest that `enough` of them reach, or a majority. Of three machines or more, none decides that alone.
// REQUIRES: the highest come first.
template <typename Figure>
Figure reached_by(Figures<Figure> figures, size_t enough) {
  const auto needed = [&] { return std::min((figures.size() / 2) + 1, enough); };
  // One alone says nothing.
  const auto reached = [&] { return figures.size() < 2 ? Figure{} : figures[needed() - 1].first; };
  const Figure by_all = reached();
  if (by_all == Figure{}) {
    return by_all;
  }
  boost::container::flat_map<Address, size_t> peers_on;
  for (const auto& [figure, place] : figures) {
    ++peers_on[place];
  }
  const auto largest = std::ranges::max_element(peers_on, {}, [](const auto& entry) { return entry.second; });
  if (peers_on.size() < kMachinesToOutvoteOne || largest->second < needed()) {
    return by_all;
  }
  const auto is_there = [&](const auto& entry) { return entry.second == largest->first; };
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
      figures.emplace_back(now <= heard.at + kMemory ? heard.report.*figure : Figure{}, heard.place);
    }
  }
  // The usual case, in which nothing needs sorting.
  if (std::ranges::count_if(figures, [](const auto& entry) { return entry.first > Figure{}; }) < 2) {
    return {};
  }
  std::ranges::sort(figures, std::greater());
  const auto by = [&](size_t enough) { return reached_by(figures, enough); };
  return std::max(by(kBusyByChance + (figures.size() / kReportsForEachBusy)),
                  std::min<Figure>(by(kBusyByChance), kFewOverMost * by(kPeersHeard)));
}

Address CongestionMeter::place_of(Address peer) const {
  const std::optional<uint32_t> machine = machines_(peer);
  return machine ? Address{.host = *machine} : peer;
}

CongestionMeter::Strains CongestionMeter::strains_by_place() const {
  Figures<double> figures;
  for (const Time since = clock_.now() - kMemory; const Heard& heard : heard_) {
    if (heard.at >= since) {
      figures.emplace_back(heard.suspected_strain, heard.place);
    }
  }
  std::ranges::sort(figures, std::greater());
  Strains strains;
  for (auto figure = figures.begin(); figure != figures.end(); ++figure) {
    if (std::ranges::find(figures.begin(), figure, figure->second, &std::pair<double, Address>::second) == figure) {
      strains.push_back(figure->first);
    }
  }
  return strains;
}

Duration CongestionMeter::queue_like_losses(double of_searches) const {
  const double strain = std::max(std::min(lost_.lost_in_runs / kBearableLossInRuns, of_searches / kLatenessOfRuns),
                                 std::min(lost_.lost / kBearableLoss, of_searches / kLatenessOfLoss));
  return std::chrono::duration_cast<Duration>(Pressure::kBearableQueue * std::min(strain, kMostStrainOfLosses));
}

// What stays on one machine passes no line.
void CongestionMeter::add_request(Address from, Duration age) {
  if (const Address place = place_of(from); place != own_place_) {
    line_.add_age(place, age);
    surge_.count(clock_.now());
  }
}

void CongestionMeter::add_round_trip(Address to, Duration round_trip, bool is_regular) {
  // Arrivals are stamped by the calendar, which can jump. A negative distance would pass for a queue for many minutes.
  if (round_trip < 0us) {
    return;
  }
  if (const Address place = place_of(to); place != own_place_) {
    line_.add_round_trip(place, round_trip);
  }
  if (is_regular) {
    line_.time_path(to, round_trip);
  }
}

void CongestionMeter::add_search(Duration took) {
  own_lateness_ = 1.0 * took / (kBearableSearch + (kRoundTripsOfASearch * line_.reach()));
  answered_at_ = clock_.now();
}

void CongestionMeter::add_report(Address from, Report report, Way way) {
  // A queue on the sender's way out shows here long before it does there.
  const Duration on_way_out = way.age - std::max(way.reach, line_.reach()) - in_line_;
  const double suspected = std::max(report.strain, 1.0 * on_way_out / Pressure::kBearableQueue);
  report.strain = on_way_out > kLongestNewPath ? suspected : report.strain;
  const Time now = clock_.now();
  // The slowest replies come last, so a lot decides whether one displaces another peer's report.
  const auto lot = [](Address peer) { return hash64(bytes_of(peer.packed())); };
  if (Heard& heard = heard_[from.packed() % heard_.size()];
      !way.is_reply || now > heard.at + kMemory || lot(from) >= lot(heard.from)) {
    heard = {from, place_of(from), now, report, suspected};
  }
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
  own_place_ = place_of(self_);
  lost_ = losses_.read();
  like_losses_ = queue_like_losses(of_searches);
  in_line_ = std::max(line_.standing(), like_losses_);
  elsewhere_ =
      std::max(reached_elsewhere(&Report::queue), std::min(elsewhere_, kMostRemembered) - (elapsed / kTimeForEachFade));
  const Strains by_place = strains_by_place();
  const auto reached_at = [&by_place](size_t places) { return places <= by_place.size() ? by_place[places - 1] : 0; };
  if (reached_at(std::max<size_t>(by_place.size() / kPlacesForEachQueueing, 2)) > kStrainOfAQueue) {
    several_queue_until_ = judged_at_ + kSeveralRemembered;
  }
  if (reached_at(std::max<size_t>(by_place.size() / kPlacesForEachSwamped, 3)) > kStrainOfASwampedMachine) {
    several_swamped_until_ = judged_at_ + kSeveralRemembered;
  }
  double at_very_worst = 0;
  for (const Heard& heard : heard_) {
    at_very_worst =
        std::max(at_very_worst, judged_at_ <= heard.at + kReportsOfAQueueApart ? heard.suspected_strain : 0);
  }
  const double at_worst = std::min(at_very_worst, reached_at(2));
  if (at_worst > kStrainOfAQueue) {
    line_.note_queues_elsewhere();
  }
  // A peer that is refusing makes too few calls for a queue on its way out to be seen standing.
  const Duration in_own_line = std::max(in_line_, pressure_.has_lasted() ? line_.suspected() / 2 : 0us);
  // A queue here alone bears twice as much, at any size.
  pressure_.note({.here = (1.0 * (in_own_line + thread_.standing()) / Pressure::kBearableQueue) - 1,
                  .at_very_worst = at_very_worst,
                  .at_worst = at_worst,
                  .at_many = std::min(at_very_worst, reached_elsewhere(&Report::strain)),
                  .of_searches = of_searches,
                  .suspects_queue = suspects_queue()});
}

CongestionMeter::Report CongestionMeter::report() const {
  const Duration in_thread = thread_.standing();
  // Without pressure, a bearable delay on the line may as well be a longer path, and nobody should wait for that.
  const Duration doubt = pressure_.level_to_tell() > kLevelOfNoDoubt ? 0us : Pressure::kBearableQueue;
  return {.queue = std::max(in_line_ - doubt, 0us) + in_thread,
          .strain = pressure_.strain_of(std::max(in_line_ - doubt, like_losses_), in_thread),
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
