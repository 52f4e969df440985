#include "transport/congestion_meter.h"

#include <algorithm>
#include <utility>

namespace mosaic::transport {
namespace {

constexpr Duration kPeriod = 50ms;
// Fewer in a row may each have met a stall.
constexpr int64_t kWaitsOfAQueue = 4;
// A sample counts until the next heartbeat is due.
constexpr Duration kMemory = 1200ms;
// Peers that have fallen quiet count as content, or the last few that speak would be a majority.
constexpr Duration kQuietPeersCount = 30s;
// A queue changes from one round trip to the next, if they are this far apart, and a path that has become longer does
// not. A steady excess counts only beyond what a change of route may add, or while more is lost than can be paid for.
constexpr Duration kTripGap = 200ms;
constexpr int kQueueForEachChange = 4;
constexpr Duration kDetour = 250ms;
constexpr Duration kCreepTime = 30s;
// A search needs every range, so it is the busier peers that count: a fifth of them, and enough more that a sample
// seldom has as many by chance where only one machine of twelve is slow. A majority is always enough.
constexpr size_t kReportsForEachBusy = 5;
constexpr size_t kBusyByChance = 4;
// Fewer count as far as most others queue too. Then they are the hot spots of an overload, and not just slow.
constexpr int kFewOverMost = 6;
// Their reports come late. If they were forgotten at once, each lull would let a new flood in.
constexpr Duration kMostRemembered = 120ms;
constexpr int kTimeForEachFade = 14;
constexpr Duration kCongested = 30ms;
constexpr Duration kNegligible = 1ms;
constexpr size_t kMachinesToOutvoteOne = 3;

}  // namespace

Duration CongestionMeter::reached_by(Delays delays, size_t enough) const {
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
  if (now >= period_began_ + kPeriod) {
    end_period(now);
    // If nothing waited for a while in between, these are two stalls and no standing queue.
    if (now - waited > last_wait_at_ + kPeriod) {
      earlier_wait_ = 0us;
      waits_in_a_row_ = 0;
    }
  }
  ++waits_in_a_row_;
  last_wait_at_ = now;
  period_sum_ += waited;
  ++period_waits_;
}

void CongestionMeter::add_round_trip(Address to, Duration round_trip, bool is_regular) {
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
    // A longer path loses nothing, and a queue that overflows does.
    const Duration creep = std::min(round_trip - path.distance, kDetour) *
                           (std::min(now - before.taken, kMemory) / 1ms) / (kCreepTime / 1ms);
    path.distance += retries_.is_short() ? 0us : creep;
  }
}

void CongestionMeter::end_period(Time now) {
  earlier_wait_ = std::exchange(period_sum_, {}) / std::max<int64_t>(std::exchange(period_waits_, 0), 1);
  const Duration elapsed = now - std::exchange(period_began_, now);

  Delays reports;
  for (const auto& [address, report] : reports_) {
    if (now <= report.taken + kQuietPeersCount) {
      reports.emplace_back(now <= report.taken + kMemory ? report.delay : 0us, address);
    }
  }
  const Duration many = reached_by(reports, kBusyByChance + (reports.size() / kReportsForEachBusy));
  const Duration few = std::min(reached_by(reports, kBusyByChance), kFewOverMost * reached_by(reports));
  elsewhere_ = std::max({many, few, std::min(elsewhere_, kMostRemembered) - (elapsed / kTimeForEachFade)});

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

// What a stall has held up drains within one period.
Duration CongestionMeter::standing_wait() const {
  return waits_in_a_row_ < kWaitsOfAQueue ? 0us : std::min(earlier_wait_, period_sum_ / period_waits_);
}

Duration CongestionMeter::on_the_way() const {
  return path_excess_ > 0us && retries_.is_short() ? path_excess_ : std::max(path_excess_ - kDetour, 0us);
}

Duration CongestionMeter::report() const {
  return period_waits_ == 0 ? 0us : standing_wait() + std::max(path_queue_, on_the_way());
}

Duration CongestionMeter::congestion() const {
  return is_stale() ? 0us : std::max(standing_wait() + on_the_way(), elsewhere_);
}

bool CongestionMeter::is_congested() const {
  return !is_stale() && std::max(standing_wait() + path_excess_ - kCongested, congestion()) >= kCongested;
}

bool CongestionMeter::may_be_a_longer_path() const {
  return std::max(standing_wait() + std::max(path_queue_, path_excess_ - kDetour), elsewhere_) < kCongested;
}

}  // namespace mosaic::transport
