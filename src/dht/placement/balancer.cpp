#include "dht/placement/balancer.h"

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/placement/moves.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// Shares of the mean peer's load. A range averages an eighth at each holder.
constexpr double kHeavyRange = 0.3;
constexpr double kHotRange = 0.7;
constexpr double kCooledRange = 0.2;
constexpr double kBusyPeer = 1.25;
constexpr double kFairShare = 1.12;
constexpr double kSwampedPeer = 1.6;
constexpr double kIdlePeer = 0.72;
// A move must be clearly worth its copying, or ranges would follow noise.
constexpr double kLeastGain = 0.4;
// Splitting words even out most bursts by themselves, and sooner than ranges can be copied.
constexpr Duration kPatience = 6s;
// A busy peer that finds no move worth making probably has a range that is too heavy to move whole.
constexpr int kTriesBeforeSplit = 3;
constexpr int kLongestRestSeconds = 10;
// Roughly, over the whole network.
constexpr size_t kSplitsASecond = 100;

// Whether the range would be spread over at least as many machines and regions with `successor` in place of `leaver`.
bool keeps_spread(const Config& config, const PeerInfo& leaver, const PeerInfo& successor) {
  std::vector<PeerInfo> others = config.peers(Role::serving);
  std::erase(others, leaver);
  const auto no_worse = [&](auto label) {
    return std::ranges::count(others, std::invoke(label, successor), label) == 0 ||
           std::ranges::count(others, std::invoke(label, successor), label) <=
               std::ranges::count(others, std::invoke(label, leaver), label);
  };
  return no_worse(&PeerInfo::machine) && no_worse(&PeerInfo::region);
}

}  // namespace

void Balancer::tick() {
  if (context_.has_teams() && context_.options.balance) {
    teams_.tick();
  }
  if (!wants_to_shed()) {
    fruitless_tries_ = 0;
    rest_until_ = context_.now() + kPatience;
  }
  const bool moving = shedding_ || std::ranges::any_of(replicas_.all(), [](const auto& entry) {
                        return entry.second.holds() && entry.second.me()->retiring;
                      });
  const std::vector<const Replica*> movable = settled();
  for (const Replica* replica : movable) {
    if (const std::optional<Wish> wish = replica->leads() ? reshape(*replica) : std::nullopt) {
      reconfigurer_.wish(*replica, *wish);
    }
  }
  if (!moving && !movable.empty() && !context_.leaving && context_.now() >= rest_until_) {
    tasks_.spawn(shed(movable[context_.runtime.random.below(movable.size())]->config()));
  }
}

std::optional<Wish> Balancer::reshape(const Replica& replica) const {
  const Config& config = replica.config();
  const size_t peers = context_.directory.peer_count();
  // All ranges are due at the same moment, and a large network could not gossip that many routes at once.
  if (config.range.depth < natural_depth(peers) && context_.runtime.random.below(1 + (peers / kSplitsASecond)) == 0) {
    return Wish{.split = true};
  }
  if (!context_.options.balance || context_.has_teams()) {
    return std::nullopt;
  }
  const Share share = loads_.share(replica);
  const size_t holders = config.holder_count();
  if (config.extra_holders > 0 && share.reads < kCooledRange) {
    return Wish{.extra_holders = config.extra_holders / 2};
  }
  if (share.reads > kHotRange && may_split_for_load(config, peers)) {
    return Wish{.split = true};
  }
  const size_t most = std::min(kHolders + kMaxExtraHolders, peers);
  // A range that is hot because it is huge would cost more to copy than its words cost to split.
  if (share.reads > kHotRange && share.data < 1 && holders < most && holders == kHolders + config.extra_holders) {
    return Wish{.extra_holders = std::min(most, holders + (holders / 2)) - kHolders};
  }
  return std::nullopt;
}

std::vector<const Replica*> Balancer::settled() const {
  std::vector<const Replica*> found;
  for (const auto& [first, replica] : replicas_.all()) {
    if (replica.is_settled()) {
      found.push_back(&replica);
    }
  }
  return found;
}

double Balancer::own_share() const { return loads_.share(loads_.own()).largest() / context_.options.capacity; }

bool Balancer::wants_to_shed() const {
  const double own = own_share();
  const bool uneven = context_.has_teams() ? own > kSwampedPeer && loads_.team().size() < kHolders - 1
                                           : own > kBusyPeer || (own > 1 && loads_.idlest() < kIdlePeer);
  return context_.store.room_bytes() == 0 || (context_.options.balance && uneven);
}

double Balancer::gain(const Replica& replica, const wire::Offer& offer) const {
  const Share range = loads_.share(replica);
  const Carrier taker{loads_.share(offer.load()), offer.load().capacity()};
  if (context_.store.room_bytes() == 0) {
    return kLeastGain + (range.data / (1 + added_strain(taker, range)));
  }
  return gain_of_move(range, {loads_.share(loads_.own()), context_.options.capacity}, taker, kFairShare);
}

Task<> Balancer::shed(Config config) {
  shedding_ = true;
  if (context_.has_teams()) {
    co_await loads_.resample();
  }
  const std::vector<wire::Offer> offers = co_await loads_.ask_near(config, {});

  // A peer's ranges lie close together on the ring, so the offers for one of them will do for the others.
  double best_gain = kLeastGain;
  std::optional<Candidate> successor;
  for (const Replica* replica : settled()) {
    for (const wire::Offer& offer : offers) {
      const PeerInfo peer = from_wire(offer.peer());
      const std::optional<size_t> its_seat = replica->config().seat_of(peer);
      if (offer.settling() || (its_seat && replica->config().members[*its_seat].holds()) ||
          !has_room_for(offer, loads_.of(*replica)) || !keeps_spread(replica->config(), context_.self, peer)) {
        continue;
      }
      if (const double gained = gain(*replica, offer); gained > best_gain) {
        best_gain = gained;
        successor = Candidate{peer};
        config = replica->config();
      }
    }
  }

  fruitless_tries_ = successor ? 0 : std::min(fruitless_tries_ + 1, kLongestRestSeconds);
  rest_until_ = context_.now() + (fruitless_tries_ * 1s);
  // The rates take a while to show what a move has done.
  if (successor && own_share() < kSwampedPeer && context_.store.room_bytes() > 0) {
    rest_until_ += kPatience;
  }
  if (const Replica* heaviest = heaviest_to_split(settled(), loads_, context_.directory.peer_count(), kHeavyRange);
      heaviest != nullptr && fruitless_tries_ >= kTriesBeforeSplit) {
    reconfigurer_.wish(*heaviest, {.split = true});
  }
  if (successor && co_await loads_.reserve(successor->peer)) {
    if (const Replica* replica = replicas_.at(config)) {
      reconfigurer_.wish(*replica, {.successor = successor});
    }
  }
  shedding_ = false;
}

}  // namespace mosaic::dht
