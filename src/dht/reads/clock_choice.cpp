#include "dht/reads/clock_choice.h"

#include <algorithm>
#include <utility>

#include "dht/config.h"
#include "dht/directory/directory.h"

namespace mosaic::dht {
namespace {

constexpr size_t kPeersConsidered = 32;
constexpr size_t kFarPeersConsidered = 8;
// Fewer peers in other regions would be a central server.
constexpr size_t kPeersForEachFarOne = 20;
constexpr size_t kMostRowsDrawn = 256;
constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 10s;
constexpr Duration kComparisonInterval = 1s;
// Two rounds, each with a confirmation.
constexpr int kRoundTripsWhenConfirming = 4;
constexpr Duration kNotableWait = 5ms;
constexpr Duration kUsualTimeToConfirm = 200ms;

}  // namespace

// A new run has yet to read the keepers' clocks.
ClockChoice::ClockChoice(Runtime& runtime, const transport::Rpc& rpc, const Directory& directory,
                         const ReplicaView& replicas, LatencyModel& latency)
    : runtime_(runtime),
      rpc_(rpc),
      peers_(directory.peers()),
      replicas_(replicas),
      latency_(latency),
      confirm_until_(runtime.clock.now() + KeeperTime::kReach) {}

bool ClockChoice::are_clocks_worth_asking() {
  const Time now = runtime_.clock.now();
  if (now >= std::max(compare_at_, confirm_until_)) {
    compare_at_ = now + kComparisonInterval;
    own_time_to_confirm_ = replicas_.time_to_confirm();
    confirm_until_ = !has_quorum() || are_voters_much_nearer() ? compare_at_ : confirm_until_;
  }
  return now >= confirm_until_;
}

Duration ClockChoice::time_to_confirm() const { return own_time_to_confirm_.value_or(kUsualTimeToConfirm); }

bool ClockChoice::is_far(const PeerInfo& peer) const {
  return peer.region != peers_.self().region && peer.region != ClockQuorum::kNoRegion;
}

bool ClockChoice::has_quorum() const {
  const uint32_t own_region = peers_.self().region;
  const size_t unlabelled = peers_.count_in_region(ClockQuorum::kNoRegion);
  const size_t near = own_region == ClockQuorum::kNoRegion ? 0 : peers_.count_in_region(own_region);
  return peers_.machine_count() >= ClockQuorum::kLeastMachines &&
         peers_.region_count() >= ClockQuorum::kLeastRegions + (unlabelled > 0 ? 1 : 0) &&
         (peers_.count() - unlabelled - near) * kPeersForEachFarOne >= peers_.count();
}

// As with one large machine and a distant small one. Among teams, confirmations cost too many messages however near.
bool ClockChoice::are_voters_much_nearer() const {
  if (!own_time_to_confirm_ || peers_.count() >= kLeastPeersForTeams) {
    return false;
  }
  ClockQuorum in_time;
  for (const PeerInfo& peer : peers_.near({}, peers_.count())) {
    if (rpc_.round_trip(peer.address).value_or(0s) < (kRoundTripsWhenConfirming * time_to_confirm()) + kNotableWait) {
      in_time.count(peer);
    }
  }
  return !in_time.is_complete();
}

void ClockChoice::note_shortage() {
  // Searches that began together run short together, and that is one shortage.
  if (const Time now = runtime_.clock.now(); now >= confirm_until_) {
    pause_ = now - std::exchange(short_at_, now) > 2 * kLongestPause
                 ? kShortestPause
                 : std::clamp(2 * pause_, kShortestPause, kLongestPause);
    confirm_until_ = now + pause_;
  }
}

std::vector<PeerInfo> ClockChoice::by_latency(std::vector<PeerInfo> peers) {
  std::vector<std::pair<Duration, size_t>> order;
  order.reserve(peers.size());
  for (const PeerInfo& peer : peers) {
    order.emplace_back(latency_.expected(peer), order.size());
  }
  std::ranges::sort(order);
  std::vector<PeerInfo> sorted(peers.size());
  std::ranges::transform(order, sorted.begin(), [&](const auto& place) { return peers[place.second]; });
  return sorted;
}

std::vector<PeerInfo> ClockChoice::far_clocks() {
  std::vector<PeerInfo> far;
  far.reserve(kFarPeersConsidered);
  for (size_t drawn = 0; drawn < kMostRowsDrawn && far.size() < kFarPeersConsidered; ++drawn) {
    const PeerRow& row = peers_.rows().at(runtime_.random.below(peers_.rows().size()));
    if (row.alive() && !row.is_out() && is_far(row.info)) {
      far.push_back(row.info);
    }
  }
  if (far.empty()) {
    return far;
  }
  far = by_latency(std::move(far));
  const auto likeness = [first = far.front()](const PeerInfo& peer) {
    return std::pair(peer.region == first.region, peer.machine == first.machine);
  };
  return {far.front(), std::ranges::min(far, {}, likeness)};
}

std::vector<PeerInfo> ClockChoice::further_clocks(ClockQuorum expected) {
  std::vector<PeerInfo> chosen;
  const auto wants_more = [&] {
    return !expected.has_a_machine_to_spare() && expected.machines() < peers_.machine_count();
  };
  // At a peer without a label, both far clocks may have been drawn from one region.
  const auto adds_a_region = [&](const PeerInfo& peer) {
    ClockQuorum with = expected;
    with.count(peer);
    return expected.lacks_a_region() && !with.lacks_a_region();
  };
  if (wants_more() || expected.lacks_a_region()) {
    // A sample could miss a small machine that cannot be spared.
    const size_t considered = peers_.count() < kLeastPeersForTeams ? peers_.count() : kPeersConsidered;
    for (const PeerInfo& peer : by_latency(peers_.sample(considered))) {
      const PeerRow* row = peers_.find(peer.id);
      if ((wants_more() || adds_a_region(peer)) && row != nullptr && !row->is_out() && expected.count(peer)) {
        chosen.push_back(peer);
      }
    }
  }
  return chosen;
}

}  // namespace mosaic::dht
