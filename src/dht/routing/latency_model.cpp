#include "dht/routing/latency_model.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// How far one sample can move a quantile, as a share of its value.
constexpr double kStep = 0.1;
constexpr double kTailQuantile = 0.97;
constexpr Duration kShortestQuantile = 50us;
constexpr Duration kNearGuess = 2ms;
constexpr Duration kFarGuess = 100ms;
constexpr Duration kLeastMargin = 2ms;

constexpr Duration kQueueReportLife = 100ms;
constexpr Duration kFirstAvoidance = 20ms;
constexpr int kMaxStrikes = 8;
// A peer that is being avoided is still better than one across an ocean, unless it is late again and again.
constexpr Duration kPenaltyForEachStrike = 50ms;

}  // namespace

RunningQuantile::RunningQuantile(double quantile, Duration guess)
    : quantile_(quantile), micros_(static_cast<double>(std::max(guess, kShortestQuantile).count())) {}

void RunningQuantile::add(Duration sample) {
  micros_ *= 1 + (kStep * (std::max(sample, kShortestQuantile) > value() ? quantile_ : quantile_ - 1));
}

LatencyModel::Region& LatencyModel::region_of(const PeerInfo& peer) {
  if (const auto known = std::ranges::find(regions_, peer.region, &Region::id); known != regions_.end()) {
    return *known;
  }
  if (regions_.size() == kMaxRegions) {
    regions_.pop_back();
  }
  const Duration guess = peer.region == own_region_ ? kNearGuess : kFarGuess;
  return regions_.emplace_back(Region{peer.region, false, {0.5, guess}, {kTailQuantile, 2 * guess}});
}

LatencyModel::Peer& LatencyModel::claim_slot(PeerId id) {
  Peer& slot = slot_of(id);
  if (slot.id != id) {
    slot = {.id = id};
  }
  return slot;
}

Duration LatencyModel::expected(const PeerInfo& peer) {
  Duration delay = region_of(peer).median.value();
  if (const Peer& slot = slot_of(peer.id); slot.id == peer.id) {
    const Time now = clock_.now();
    delay += now < slot.reported_at + kQueueReportLife ? slot.queue_delay : 0us;
    delay += now < slot.avoid_until ? kPenaltyForEachStrike * slot.strikes : 0us;
  }
  return delay;
}

Duration LatencyModel::patience(const PeerInfo& peer) {
  const Region& region = region_of(peer);
  return std::max(region.tail.value(), (region.median.value() * 11 / 10) + kLeastMargin);
}

void LatencyModel::answered(const PeerInfo& peer, Duration took, Duration queue_delay) {
  Peer& slot = claim_slot(peer.id);
  slot.reported_at = clock_.now();
  slot.queue_delay = queue_delay;
  if (took <= patience(peer)) {
    slot.strikes = 0;
  }
  Region& region = region_of(peer);
  if (!region.measured && peer.region != own_region_) {
    region = {peer.region, true, {0.5, took}, {kTailQuantile, took}};
  }
  region.median.add(took);
  region.tail.add(took);
}

void LatencyModel::late(const PeerInfo& peer) {
  // Messages that were sent together are late together, and that is one offence.
  if (Peer& slot = claim_slot(peer.id); slot.strikes == 0 || slot.avoid_until <= clock_.now()) {
    slot.strikes = std::min(slot.strikes + 1, kMaxStrikes);
    slot.avoid_until = clock_.now() + (kFirstAvoidance * (1 << slot.strikes) / 2);
  }
}

}  // namespace mosaic::dht
