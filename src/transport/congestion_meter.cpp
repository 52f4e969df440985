#include "transport/congestion_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::transport {
namespace {

// A period goes on until it has enough waits for a mean, within these bounds.
constexpr Duration kPeriod = 50ms;
constexpr Duration kLongestPeriod = 150ms;
constexpr int64_t kWaitsInAPeriod = 8;
// Waits of less than a period count in full only if they come this often. At an idler peer they are more likely another
// program's doing, and refusing requests would not end them.
constexpr Duration kGapOfABusyPeer = 10ms;
// Fewer in a row may each have met a stall.
constexpr int64_t kWaitsOfAQueue = 4;
// A sample counts until the next heartbeat is due.
constexpr Duration kMemory = 1200ms;
// Peers that have fallen quiet count as content, or the last few that speak would be a majority.
constexpr Duration kQuietPeersCount = 30s;
// A queue changes from one round trip to the next, if they are this far apart, and a path that has become longer does
// not. A steady excess counts only beyond what a change of route may add, or while much is lost too.
constexpr Duration kTripGap = 200ms;
constexpr int kQueueForEachChange = 4;
constexpr Duration kDetour = 250ms;
constexpr Duration kCreepTime = 30s;
constexpr double kLossOfAFullQueue = 0.2;
constexpr double kDeliveriesRemembered = 32;
// A search needs every range, so it is the busier peers that count: a fifth of them, and enough more that a sample
// seldom has as many by chance where only one machine of twelve is slow. A majority is always enough.
constexpr size_t kReportsForEachBusy = 5;
constexpr size_t kBusyByChance = 4;
// Fewer count as far as most others queue too. Then they are the hot spots of an overload, and not just slow.
constexpr int kFewOverMost = 6;
// The congestion fades, or hedges would fill each lull.
constexpr Duration kMostRemembered = 120ms;
constexpr int kTimeForEachFade = 14;
constexpr Duration kCongested = 30ms;
constexpr Duration kNegligible = 100us;
constexpr size_t kMachinesToOutvoteOne = 3;

}  // namespace

Duration CongestionMeter::reached_by(Delays delays, size_t enough) const {
  if (std::ranges::all_of(delays, [](const auto& entry) { return entry.first < kNegligible; })) {
    return 0us;
  }
  const auto needed = [&] { return std::min((delays.size() / 2) + 1, enough); };
  // One alone says nothing.
  const auto reached = [&] { return delays.size() < 2 ? 0us : std::max(delays[needed() - 1].first, 0us); };
  std::ranges::sort(delays, std::greater());
  const Duration by_all = reached();
  if (by_all < kNegligible) {
    return by_all;
  }
  const auto machine_of = [this](Address peer) {
    const auto found = machines_.find(peer);
    return found == machines_.end() ? std::nullopt : std::optional(found->second);
  };
  boost::container::flat_map<uint32_t, size_t> peers_on;
  for (const auto& [delay, peer] : delays) {
    if (const std::optional<uint32_t> machine = machine_of(peer)) {
      ++peers_on[*machine];
    }
  }
  const auto largest = std::ranges::max_element(peers_on, {}, [](const auto& entry) { return entry.second; });
  if (peers_on.size() < kMachinesToOutvoteOne || largest->second < needed()) {
    return by_all;
  }
  const auto is_there = [&](const auto& entry) { return machine_of(entry.second) == largest->first; };
  delays.erase(std::ranges::remove_if(delays, is_there).begin(), delays.end());
  return std::min(by_all, reached());
}

void CongestionMeter::add_own_wait(Duration waited) {
  const Time now = clock_.now();
  if (now >= period_began_ + (period_waits_ < kWaitsInAPeriod ? kLongestPeriod : kPeriod)) {
    end_period(now);
    // If nothing waited for a while in between, these are two stalls and no standing queue.
    if (now - waited > last_wait_at_ + kPeriod) {
      earlier_waits_ = {};
      waits_in_a_row_ = 0;
    }
  }
  ++waits_in_a_row_;
  last_wait_at_ = now;
  period_sum_ += waited;
  if (++period_waits_ == 1) {
    pressure_.note({.queue = reported_, .is_congested = has_long_queue()});
  }
}

void CongestionMeter::add_round_trip(Address to, Duration round_trip, bool is_regular) {
  // Arrivals are stamped by the calendar, which can jump. A negative distance would pass for a queue for many minutes.
  if (round_trip < 0us) {
    return;
  }
  const Time now = clock_.now();
  const auto known = paths_.find(to);
  if (known == paths_.end()) {
    if (is_regular) {
      if (paths_.size() == kMaxPaths) {
        paths_.erase(std::ranges::min_element(paths_, {}, [](const auto& entry) { return entry.second.last.taken; }));
      }
      paths_[to] = {.last = {now, round_trip}, .distance = round_trip, .excess = Duration::min()};
    }
    return;
  }
  Path& path = known->second;
  path.distance = std::min(path.distance, round_trip);
  // Round trips vary by a third or a half on a healthy home line.
  const Duration usual = path.distance * 3 / 2;
  path.latest_excess = round_trip - usual;
  if (now >= path.last.taken + kTripGap) {
    const Sample before = std::exchange(path.last, {now, round_trip});
    const Duration quicker = std::min(before.delay, round_trip);
    path.excess = quicker - usual;
    path.queue = std::min(path.excess, kQueueForEachChange * (abs(round_trip - before.delay) - (quicker / 3)));
    path.distance += std::min(round_trip - path.distance, kDetour) * (std::min(now - before.taken, kMemory) / 1ms) /
                     (kCreepTime / 1ms);
  }
}

void CongestionMeter::add_delivery(bool was_lost) {
  share_lost_ = std::lerp(share_lost_, was_lost ? 1.0 : 0.0, 1 / kDeliveriesRemembered);
}

void CongestionMeter::end_period(Time now) {
  earlier_waits_ = {period_wait(std::min(now, period_began_ + kLongestPeriod)), earlier_waits_.front()};
  const Duration elapsed = now - std::exchange(period_began_, now);
  period_sum_ = {};
  period_waits_ = 0;

  Delays reports;
  for (const auto& [address, report] : reports_) {
    if (now <= report.taken + kQuietPeersCount) {
      reports.emplace_back(now <= report.taken + kMemory ? report.delay : 0us, address);
    }
  }
  const Duration many = reached_by(reports, kBusyByChance + (reports.size() / kReportsForEachBusy));
  const Duration few = std::min(reached_by(reports, kBusyByChance), kFewOverMost * reached_by(reports));
  reported_ = std::max(many, few);
  elsewhere_ = std::max(reported_, std::min(elsewhere_, kMostRemembered) - (elapsed / kTimeForEachFade));

  Delays excesses;
  Delays queues;
  for (const auto& [address, path] : paths_) {
    if (now <= path.last.taken + kMemory + kDetour && path.excess != Duration::min()) {
      excesses.emplace_back(path.excess, address);
      queues.emplace_back(path.queue, address);
    }
  }
  path_excess_ = reached_by(excesses);
  path_queue_ = reached_by(queues);
}

Duration CongestionMeter::latest_excess() const {
  Delays excesses;
  for (const auto& [address, path] : paths_) {
    if (clock_.now() <= path.last.taken + kMemory) {
      excesses.emplace_back(path.latest_excess, address);
    }
  }
  return reached_by(excesses);
}

bool CongestionMeter::is_stale() const { return period_waits_ == 0 || clock_.now() > period_began_ + kMemory; }

Duration CongestionMeter::own_wait() const {
  return period_waits_ > 0 && clock_.now() < period_began_ + (2 * kPeriod) ? period_sum_ / period_waits_ : 0us;
}

Duration CongestionMeter::period_wait(Time until) const {
  const Duration mean = period_sum_ / std::max<int64_t>(period_waits_, 1);
  const int64_t at_a_busy_peer = (until - period_began_) / kGapOfABusyPeer;
  return period_waits_ >= at_a_busy_peer
             ? mean
             : std::max(period_sum_ / at_a_busy_peer, mean * std::min(mean, kPeriod).count() / kPeriod.count());
}

// The middle one of three periods, since what a stall has held up drains within one.
Duration CongestionMeter::standing_wait() const {
  const auto [shorter, longer] = std::ranges::minmax(earlier_waits_);
  return waits_in_a_row_ < kWaitsOfAQueue ? 0us : std::clamp(period_wait(last_wait_at_), shorter, longer);
}

Duration CongestionMeter::on_the_way() const {
  return std::max(path_excess_ - (share_lost_ > kLossOfAFullQueue ? 0us : kDetour), 0us);
}

Duration CongestionMeter::report() const {
  // Round trips are too noisy for the short queues that a large network bears, so lines bear as much in any.
  const Duration on_the_line =
      std::max(path_queue_, on_the_way()) - (Pressure::kLongestBearable - pressure_.bearable_queue());
  return period_waits_ == 0 ? 0us : standing_wait() + std::max(on_the_line, 0us);
}

Duration CongestionMeter::congestion() const {
  return is_stale() ? 0us : std::max(standing_wait() + on_the_way(), elsewhere_);
}

bool CongestionMeter::has_long_queue() const {
  return !is_stale() && std::max(standing_wait() + path_excess_ - kCongested, congestion()) >= kCongested;
}

bool CongestionMeter::is_congested() const { return has_long_queue() || pressure_.has_lasted(); }

}  // namespace mosaic::transport
