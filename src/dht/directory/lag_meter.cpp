#include "dht/directory/lag_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::dht {
namespace {

// A reader has long turned to another holder by then, so one long pause weighs no more.
constexpr Duration kLongestSample = 300ms;
constexpr Duration kCostOfALoss = 100ms;
constexpr int kRoundTripsRemembered = 4;
constexpr double kSamplesRemembered = 12;
constexpr Duration kFadesWithin = 9s;
// So many samples of zero are taken for granted.
constexpr double kSamplesOfDoubt = 2;
// One machine's first long stall would otherwise make all that it sends to look slow.
constexpr Duration kLeastCap = 12ms;
constexpr int kMeansInCap = 6;
// A line that has become longer for good passes for a slow one for about this many round trips.
constexpr int kRoundTripsToFollowDistance = 3'600;

constexpr Duration kShortestQueue = 20ms;
constexpr int kLagsInAnAge = 4;

constexpr size_t kMostPaths = 24;
constexpr Duration kPathLife = 60s;
// A path counts if it is timed regularly, as those of heartbeats are.
constexpr uint32_t kSamplesOfANeighbour = 4;
constexpr Duration kLongestGap = 2500ms;

}  // namespace

void LagMeter::Path::add_excess(Duration sample) {
  excess += (std::min(sample, kLongestSample) - excess) / kRoundTripsRemembered;
}

void LagMeter::Mean::add(Duration sample) {
  const Duration capped = std::clamp(sample, 0us, kLongestSample);
  const double remembered = std::max(kSamplesRemembered, ++new_samples_);
  samples_ = std::min(samples_ + 1, remembered);
  micros_ += (static_cast<double>(capped.count()) - micros_) / samples_;
}

Duration LagMeter::Mean::read(double kept) {
  last_read_ = Duration(std::lround(micros_ * samples_ / (samples_ + kSamplesOfDoubt)));
  samples_ *= kept;
  new_samples_ = 0;
  return last_read_;
}

void LagMeter::add_age(Address from, Duration age, Duration its_lag) {
  // A slow sender's datagrams are old wherever they go.
  if (its_lag == 0us) {
    ages_.add(std::min(age, kLeastCap + (kMeansInCap * ages_.last_read())));
  }
  // Under load most senders are a little slow. Only one whose lag may explain the age says nothing of a queue here.
  if (age < kShortestQueue || age > kLagsInAnAge * its_lag) {
    auto* const same = std::ranges::find(arrivals_, from, &Arrival::from);
    Arrival& replaced = same != arrivals_.end() ? *same : *std::ranges::min_element(arrivals_, {}, &Arrival::at);
    replaced = {from, clock_.now(), age - its_lag};
  }
}

Duration LagMeter::queue() const {
  const auto [first, last] = std::ranges::minmax(arrivals_, {}, &Arrival::at);
  // What one stall has held up comes at once.
  const bool stands = first.at > clock_.now() - kLongestGap && last.at > first.at + kShortestQueue;
  return stands ? std::max(std::ranges::min(arrivals_, {}, &Arrival::delay).delay, 0us) : 0us;
}

void LagMeter::add_round_trip(Address other, Duration round_trip) {
  // Zero stands for none, and a jump of the calendar can make it less.
  if (round_trip <= 0us) {
    return;
  }
  const Time now = clock_.now();
  if (paths_.size() == kMostPaths && !paths_.contains(other)) {
    // Calls to many strangers must not displace the neighbours, whose distances were learned in better times.
    paths_.erase(std::ranges::min_element(paths_, {}, [now](const auto& entry) {
      const Path& path = entry.second;
      return std::pair(path.samples == kSamplesOfANeighbour && now < path.timed_at + kPathLife, path.timed_at);
    }));
  }
  Path& path = paths_.try_emplace(other, Path{.distance = round_trip}).first->second;
  path.timed_at = now;
  path.samples = std::min(path.samples + 1, kSamplesOfANeighbour);
  path.distance = std::min(round_trip, path.distance + (path.excess / kRoundTripsToFollowDistance));
  path.add_excess(round_trip - path.distance);
}

void LagMeter::add_loss(Address other) {
  if (const auto path = paths_.find(other); path != paths_.end()) {
    path->second.add_excess(kCostOfALoss);
  }
}

void LagMeter::note_whether_slow(Address other, bool is_slow) {
  if (const auto path = paths_.find(other); path != paths_.end()) {
    // What has been timed meanwhile was the other's lag.
    if (std::exchange(path->second.ends_at_slow_peer, is_slow)) {
      path->second.excess = {};
    }
  }
}

Duration LagMeter::read() {
  Duration least = Duration::max();
  size_t neighbours = 0;
  for (const auto& [address, path] : paths_) {
    if (path.samples == kSamplesOfANeighbour && !path.ends_at_slow_peer && clock_.now() < path.timed_at + kLongestGap) {
      least = std::min(least, path.excess);
      ++neighbours;
    }
  }
  const double kept = std::exp(-1.0 * (clock_.now() - std::exchange(read_at_, clock_.now())) / kFadesWithin);
  // One path says nothing of this end.
  on_paths_ = neighbours >= 2 ? least : std::chrono::floor<Duration>(on_paths_ * kept);
  return std::max({on_paths_, ages_.read(kept), queue()}) + waits_.read(kept);
}

}  // namespace mosaic::dht
