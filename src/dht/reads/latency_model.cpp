#include "dht/reads/latency_model.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "dht/config.h"

namespace mosaic::dht {
namespace {

constexpr double kTailQuantile = 0.97;
constexpr Duration kNearGuess = 2ms;
constexpr Duration kFarGuess = 100ms;
// A peer that has our label and yet is this far away is classed with others at its distance, to within a factor of two.
constexpr Duration kFar = 20ms;

constexpr Duration kNotableQueue = 500us;
constexpr Duration kQueueReportLife = 100ms;
constexpr Duration kFirstAvoidance = 20ms;
constexpr int kMaxStrikes = 5;
// A peer that is being avoided is still better than one across an ocean, unless it is late again and again.
constexpr Duration kPenaltyForEachStrike = 50ms;
constexpr int kHeededLosses = 2;
constexpr Duration kLeastSlack = 1ms;
constexpr Duration kMostSlack = kPenaltyForEachStrike * 2 / 3;

constexpr float kRememberedVolleyMessages = 12;
// Twice the usual share of stragglers, and four times. Heeding smaller differences would unbalance the teams.
constexpr float kLeastHeededShare = 0.25;
constexpr float kMostHeededShare = 0.5;

}  // namespace

LatencyModel::RegionId LatencyModel::region_id(const PeerInfo& peer) const {
  const Duration round_trip = peer.area != self_.area ? 0us : rpc_.round_trip(peer.address).value_or(0us);
  const uint64_t distance_class = std::bit_width(static_cast<uint64_t>(round_trip / kFar));
  return (distance_class << 32) | peer.area;
}

LatencyModel::Region& LatencyModel::region_of(const PeerInfo& peer) {
  const RegionId id = region_id(peer);
  if (const auto known = std::ranges::find(regions_, id, &Region::id); known != regions_.end()) {
    return *known;
  }
  if (regions_.size() == kMaxRegions) {
    regions_.pop_back();
  }
  const bool foreign = peer.area != self_.area;
  const Duration guess = foreign ? kFarGuess : std::max(kNearGuess, rpc_.round_trip(peer.address).value_or(0us));
  return regions_.emplace_back(Region{id, foreign, {0.5, guess}, {kTailQuantile, 2 * guess}});
}

LatencyModel::Peer& LatencyModel::exception_for(PeerId id) {
  if (exceptions_.size() == kMaxExceptions && !exceptions_.contains(id)) {
    exceptions_.erase(std::ranges::min_element(exceptions_, {}, [](const auto& entry) {
      return std::max(entry.second.avoid_until, entry.second.reported_at);
    }));
  }
  return exceptions_[id];
}

Duration LatencyModel::expected(const PeerInfo& peer) {
  Region& region = region_of(peer);
  // Labels may be near each other. Then a slow holder with this peer's own must not draw its reads.
  if (const auto round_trip = region.guessed ? rpc_.round_trip(peer.address) : std::nullopt) {
    region.median = {0.5, std::min(region.median.value(), 2 * (*round_trip + kNearGuess))};
  }
  Duration delay = region.median.value();
  if (const auto found = exceptions_.find(peer.id); found != exceptions_.end()) {
    const Peer& known = found->second;
    const Time now = clock_.now();
    delay += now < known.reported_at + kQueueReportLife ? known.queue_delay : 0us;
    delay += now < known.avoid_until ? kPenaltyForEachStrike * known.strikes : 0us;
  }
  // Among teams the grades tell of losses, and an asker hears too little from any one holder.
  const bool is_lossy =
      rpc_.pressure().peer_count() < kLeastPeersForTeams && rpc_.recent_losses_from(peer.incarnation) >= kHeededLosses;
  return delay + (is_lossy ? kPenaltyForEachStrike : 0us);
}

// Where all queue, the reports are as old as the queues are long. Readers that heeded them would move as a herd.
Duration LatencyModel::slack() const { return std::clamp(rpc_.congestion(), kLeastSlack, kMostSlack); }

bool LatencyModel::is_much_further(const PeerInfo& far, const PeerInfo& near) {
  const Duration usual = region_of(near).median.value();
  return region_of(far).median.value() > (2 * usual) + kLeastMargin;
}

Duration LatencyModel::patience(const PeerInfo& peer) {
  const Region& region = region_of(peer);
  return std::max(region.tail.value(), (region.median.value() * 11 / 10) + kLeastMargin);
}

void LatencyModel::answered(const PeerInfo& peer, bool in_time, Duration queue_delay) {
  if (in_time && queue_delay < kNotableQueue) {
    exceptions_.erase(peer.id);
  } else {
    Peer& known = exception_for(peer.id);
    known.reported_at = clock_.now();
    known.queue_delay = queue_delay;
    known.strikes = in_time ? 0 : known.strikes;
  }
}

void LatencyModel::measured(const PeerInfo& peer, Duration took) {
  Region& region = region_of(peer);
  if (region.guessed) {
    region = {region.id, false, {0.5, took}, {kTailQuantile, took}};
  }
  region.median.add(took);
  region.tail.add(took);
}

void LatencyModel::failed(const PeerInfo& peer) {
  // Messages that were sent together are late together, and that is one offence.
  if (Peer& known = exception_for(peer.id); known.strikes == 0 || known.avoid_until <= clock_.now()) {
    known.strikes = std::min(known.strikes + 1, kMaxStrikes);
    known.avoid_until = clock_.now() + (kFirstAvoidance * (1 << (2 * (known.strikes - 1))));
  }
}

void LatencyModel::ended_volley_message(const PeerInfo& peer, bool was_straggler) {
  float& share = straggling_[peer.machine % straggling_.size()];
  share = std::min(kMostHeededShare, std::lerp(share, was_straggler ? 1.F : 0.F, 1 / kRememberedVolleyMessages));
}

double LatencyModel::favour(const PeerInfo& peer) const {
  return 1 - std::max(0.F, straggling_[peer.machine % straggling_.size()] - kLeastHeededShare);
}

}  // namespace mosaic::dht
