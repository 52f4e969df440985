#include "dht/placement/loads.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/consensus/leases.h"
#include "dht/gather.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

using Seconds = std::chrono::duration<double>;

// What an empty range counts for, so that ranges spread out before there is any data.
constexpr double kBytesOfEmptyRange = 128 * 1024;
// Teams start with equal numbers of ranges, and need less of that.
constexpr double kBytesOfEmptyRangeInTeams = 8 * 1024;
// Below these rates, for the network and for one peer, reads are not worth moving data for.
constexpr double kNetworkReadsWorthBalancing = 3000;
constexpr double kPeerReadsWorthBalancing = 5;
// Read rates are averaged for long enough to count this many at the mean peer, or they would be mostly noise.
constexpr double kReadsToAverage = 1000;
// Teams tolerate more unevenness, and so more noise. Their peers get few reads, and would take minutes to count more.
constexpr double kReadsToAverageInTeams = 150;
constexpr Seconds kShortestReadMemory = 6s;
constexpr Duration kSampleInterval = 3s;
constexpr Duration kSampleLife = 30s;
constexpr Duration kOfferTimeout = 2s;
constexpr Duration kOfferGrace = 500ms;
// An unloaded peer looks healthy, so one that was replaced would soon be given ranges, and be replaced again.
constexpr Duration kUnreliableAfterSilence = 2min;
constexpr Duration kUnreliableAfterSlowness = 10min;
constexpr Duration kLongestUnreliable = 1h;
constexpr Duration kReservation = 1s;
// Members come from the peers nearest the range, so that a lost route can be found by asking there.
constexpr size_t kNeighbourhood = 48;
constexpr size_t kWidestNeighbourhood = 1024;
constexpr size_t kPeersResampled = 24;
constexpr size_t kAskedForTeamRepair = 18;
constexpr Duration kRepairOfferLife = 500ms;

}  // namespace

Loads::Loads(Context& context, Replicas& replicas) : context_(context), replicas_(replicas), last_tick_(context.now()) {
  own_.set_capacity(static_cast<float>(context.options.capacity));
  context_.rpc.serve(method::kOffer, [this](const transport::Request& request) {
    if (wire::OfferRequest asked; asked.ParseFromString(request.body)) {
      request.reply(offer(asked.reserve()).SerializeAsString());
    }
  });
}

Load Loads::of(const Replica& replica) const {
  return {static_cast<double>(context_.store.bytes_in(replica.config().range)), replica.reads_per_second()};
}

Share Loads::share(const wire::Load& load) const {
  const double empty = context_.has_teams() ? kBytesOfEmptyRangeInTeams : kBytesOfEmptyRange;
  return {(load.bytes() + (load.ranges() * empty)) / (mean_.bytes() + (std::max(mean_ranges_, 1.0) * empty)),
          load.reads_per_second() / typical_reads()};
}

double Loads::typical_reads() const {
  const auto peers = static_cast<double>(std::max<size_t>(context_.directory.peer_count(), 1));
  return std::max({double{mean_.reads_per_second()}, kNetworkReadsWorthBalancing / peers, kPeerReadsWorthBalancing});
}

Share Loads::share(const Replica& replica) const {
  const Load measured = of(replica);
  wire::Load load;
  load.set_bytes(static_cast<float>(measured.bytes));
  load.set_reads_per_second(static_cast<float>(measured.reads_per_second));
  load.set_ranges(1);
  return share(load);
}

Share Loads::share(const std::vector<Mate>& team, Share extra) const {
  Share whole;
  for (const Mate& mate : team) {
    const Share one = (share(mate.load) + extra) * (1 / mate.load.capacity());
    whole = {std::max(whole.data, one.data), whole.reads + (one.reads / static_cast<double>(team.size()))};
  }
  return whole;
}

void Loads::tick() {
  const Time now = context_.now();
  measure_own(now - std::exchange(last_tick_, now));
  std::erase_if(samples_, [&](const auto& entry) { return now - entry.second.taken > kSampleLife; });
  find_team();
  average_samples();
  if (now >= next_sample_) {
    next_sample_ = now + kSampleInterval;
    for (const PeerInfo& peer : context_.directory.random_peers(1)) {
      tasks_.spawn(sample(peer));
    }
  }
}

void Loads::measure_own(Duration elapsed) {
  const double reads_to_average = context_.has_teams() ? kReadsToAverageInTeams : kReadsToAverage;
  Load total;
  uint32_t ranges = 0;
  for (auto& [first, replica] : replicas_.all()) {
    // A hot range is soon counted, so it also soon shows that it has cooled.
    const double counting_rate = std::max(typical_reads(), replica.reads_per_second());
    const Seconds memory = std::max(kShortestReadMemory, Seconds(reads_to_average / counting_rate));
    if (replica.holds() && elapsed > 0s) {
      replica.average_reads(Seconds(elapsed).count(), 1 - std::exp(-Seconds(elapsed) / memory));
      total.bytes += of(replica).bytes;
      total.reads_per_second += of(replica).reads_per_second;
      ++ranges;
    }
    // A new range's reads take a while to show in the rate.
    if (replica.holds() && replica.me()->role == Role::filling && mean_.reads_per_second() >= typical_reads()) {
      settling_until_ = context_.now() + std::chrono::duration_cast<Duration>(memory);
    }
  }
  own_.set_bytes(static_cast<float>(total.bytes));
  own_.set_reads_per_second(static_cast<float>(total.reads_per_second));
  own_.set_ranges(ranges);
  own_.set_full(context_.store.room_bytes() == 0);
  heard(context_.self.address, own_);
}

void Loads::average_samples() {
  Load total;
  double ranges = 0;
  double capacity = 0;
  // Among so few samples a busy team's own four would raise the mean, and hide how busy it is.
  const bool has_others = samples_.size() >= team_.size() + kHolders;
  for (const auto& [address, sample] : samples_) {
    if (has_others && std::ranges::count(team_, address, [](const Mate& mate) { return mate.peer.address; }) > 0) {
      continue;
    }
    total.bytes += sample.load.bytes();
    total.reads_per_second += sample.load.reads_per_second();
    ranges += sample.load.ranges();
    capacity += sample.load.capacity();
  }
  mean_.set_bytes(static_cast<float>(total.bytes / capacity));
  mean_.set_reads_per_second(static_cast<float>(total.reads_per_second / capacity));
  mean_ranges_ = ranges / capacity;
  idlest_ = 1;
  for (const auto& [address, sample] : samples_) {
    idlest_ = std::min(idlest_, share(sample.load).largest() / sample.load.capacity());
  }
}

void Loads::heard(Address from, const wire::Load& load) {
  // Before the founding every peer is empty, which says nothing of the mean afterwards.
  if (load.capacity() > 0 && (context_.directory.has_routes() || from == context_.self.address)) {
    samples_[from] = {context_.now(), load};
  }
}

void Loads::epoch_changed(const Replica& replica, const std::optional<Config>& earlier) {
  const auto means_to_hold = [this](const Config& config) {
    const std::optional<size_t> place = config.place_of(context_.self.incarnation);
    return place && (config.members[*place].suspended || config.members[*place].holds());
  };
  const Time now = context_.now();
  if (earlier && means_to_hold(*earlier) && !means_to_hold(replica.config()) && now >= unreliable_until_ &&
      !earlier->members[*earlier->place_of(context_.self.incarnation)].retiring && !context_.store_is_failing()) {
    const bool is_relapse = now - unreliable_until_ < kLongestUnreliable;
    // A silent peer hears nothing of its suspension.
    const bool was_slow = earlier->members[*earlier->place_of(context_.self.incarnation)].suspended;
    unreliable_for_ = std::clamp(is_relapse ? 2 * unreliable_for_ : 0s,
                                 was_slow ? kUnreliableAfterSlowness : kUnreliableAfterSilence, kLongestUnreliable);
    unreliable_until_ = now + unreliable_for_;
  }
}

size_t Loads::spares_heard() const {
  return std::ranges::count(samples_, 0U, [](const auto& entry) { return entry.second.load.ranges(); });
}

void Loads::find_team() {
  team_.clear();
  if (!context_.has_teams()) {
    return;
  }
  std::map<PeerId, std::pair<int, PeerInfo>> shared;
  for (const auto& [first, replica] : replicas_.all()) {
    for (const Member& member : replica.config().members) {
      if (replica.holds() && !replica.outdated() && member.holds() && !member.retiring &&
          member.peer.id != context_.self.id) {
        auto& [ranges, peer] = shared[member.peer.id];
        ++ranges;
        peer = member.peer;
      }
    }
  }
  for (const auto& [ranges, peer] : shared | std::views::values) {
    const auto heard = samples_.find(peer.address);
    // A larger peer is in several teams.
    if (heard != samples_.end() &&
        2.0 * ranges * std::max(1.0F, heard->second.load.capacity()) > heard->second.load.ranges()) {
      team_.push_back({peer, heard->second.load});
    }
  }
  std::ranges::sort(team_, std::greater(),
                    [&](const Mate& mate) { return std::pair(shared[mate.peer.id].first, mate.peer.id); });
  team_.resize(std::min(team_.size(), kHolders - 1));
  team_.push_back({context_.self, own_});
}

Task<> Loads::resample() {
  const Time stale = context_.now() - (2 * kHeartbeatInterval);
  if (const std::vector<wire::Offer> offers = co_await ask(context_.directory.random_peers(kPeersResampled));
      !offers.empty()) {
    std::erase_if(samples_, [&](const auto& entry) { return entry.second.taken < stale; });
    average_samples();
  }
}

Task<> Loads::sample(PeerInfo peer) {
  const auto offered =
      co_await context_.rpc.ask<wire::Offer>(peer.contact(), method::kOffer, wire::OfferRequest(), kOfferTimeout);
  if (offered && offered->can_vote()) {
    heard(peer.address, offered->load());
  }
}

wire::Offer Loads::offer(bool reserve) {
  const Time now = context_.now();
  wire::Offer offer;
  *offer.mutable_peer() = to_wire(context_.self);
  *offer.mutable_load() = own_;
  // Counted afresh, so that the repairs after a crash do not all choose the same peer.
  uint32_t ranges = 0;
  uint32_t filling = 0;
  bool suspended = false;
  for (const auto& [first, replica] : replicas_.all()) {
    suspended |= replica.place() && !replica.outdated() && replica.me()->suspended;
    ranges += replica.holds() ? 1 : 0;
    filling += replica.holds() && replica.me()->role == Role::filling ? 1 : 0;
  }
  offer.mutable_load()->set_ranges(ranges);
  offer.mutable_load()->set_bytes(own_.bytes() + static_cast<float>(filling * mean_.bytes() / (mean_ranges_ + 1)));
  offer.set_can_vote(!context_.options.client_only && !context_.leaving);
  offer.set_room_bytes(context_.store_is_failing() ? 0 : context_.store.room_bytes());
  offer.set_unreliable(suspended || now < unreliable_until_);
  offer.set_settling(offer.unreliable() || filling > 0 || now < settling_until_);
  if (reserve && !offer.settling()) {
    settling_until_ = now + kReservation;
  }
  for (const Mate& mate : std::span(team_).first(team_.size() == kHolders ? kHolders : 0)) {
    wire::Mate& added = *offer.add_team();
    *added.mutable_peer() = to_wire(mate.peer);
    *added.mutable_load() = mate.load;
  }
  return offer;
}

std::vector<PeerInfo> Loads::choose_candidates(const Config& config, const std::vector<PeerId>& excluded,
                                               size_t wanted) {
  std::vector<PeerInfo> near;
  for (size_t count = kNeighbourhood; count <= kWidestNeighbourhood; count *= 4) {
    near = context_.directory.peers_near(config.range.first, count);
    if (distinct(near, &PeerInfo::machine) >= kVoters || near.size() < count) {
      break;
    }
  }
  std::erase_if(near, [&](const PeerInfo& peer) {
    const std::optional<size_t> replica = config.seat_of(peer);
    return std::ranges::count(excluded, peer.id) > 0 || (replica && config.members[*replica].holds());
  });
  std::ranges::shuffle(near, context_.runtime.random);

  // One peer of each machine and region first, so that the sample is sure to include any that the range lacks.
  std::vector<PeerInfo> chosen;
  const auto take_new = [&](auto label) {
    for (const PeerInfo& peer : near) {
      const auto is_like = [&](const PeerInfo& other) { return std::invoke(label, other) == std::invoke(label, peer); };
      if (chosen.size() < wanted && std::ranges::none_of(chosen, is_like)) {
        chosen.push_back(peer);
      }
    }
  };
  take_new(&PeerInfo::region);
  take_new(&PeerInfo::machine);
  take_new(&PeerInfo::id);
  return chosen;
}

Task<std::vector<wire::Offer>> Loads::ask_near(Config config, std::vector<PeerId> excluded, size_t count) {
  return ask(choose_candidates(config, excluded, count));
}

Task<std::vector<wire::Offer>> Loads::ask_for_repair(Config config, std::vector<PeerId> excluded) {
  if (!context_.has_teams()) {
    co_return co_await ask_near(std::move(config), std::move(excluded));
  }
  if (context_.now() >= repair_offers_until_) {
    Future<> asked = waiting_repairs_.emplace_back(context_.clock()).future();
    if (waiting_repairs_.size() == 1) {
      tasks_.spawn(ask_for_waiting_repairs(std::move(config), excluded));
    }
    co_await asked;
  }
  std::vector<wire::Offer> offers = repair_offers_;
  std::erase_if(offers,
                [&](const wire::Offer& offer) { return std::ranges::count(excluded, from_wire(offer.peer()).id) > 0; });
  co_return offers;
}

Task<> Loads::ask_for_waiting_repairs(Config config, std::vector<PeerId> excluded) {
  repair_offers_ = co_await ask_near(std::move(config), std::move(excluded), kAskedForTeamRepair);
  repair_offers_until_ = context_.now() + kRepairOfferLife;
  for (const Promise<>& waiting : std::exchange(waiting_repairs_, {})) {
    waiting.set();
  }
}

Task<std::vector<wire::Offer>> Loads::ask(std::vector<PeerInfo> peers) {
  std::vector<transport::Contact> contacts;
  std::ranges::transform(peers, std::back_inserter(contacts), &PeerInfo::contact);
  // Dead peers are likely among them, so a large sample does not wait for its last few.
  const size_t enough = contacts.size() - (contacts.size() / 4);
  std::vector<wire::Offer> offers = co_await gather<wire::Offer>(
      context_, contacts, method::kOffer, wire::OfferRequest().SerializeAsString(), kOfferTimeout,
      [enough](const std::vector<wire::Offer>& so_far) { return so_far.size() >= enough; }, kOfferGrace);
  std::erase_if(offers, [](const wire::Offer& offer) { return !offer.can_vote() || !(offer.load().capacity() > 0); });
  for (const wire::Offer& offer : offers) {
    heard(Address::unpack(offer.peer().address()), offer.load());
  }
  co_return offers;
}

Task<std::optional<wire::Offer>> Loads::reserve(PeerInfo peer) {
  wire::OfferRequest request;
  request.set_reserve(true);
  const auto offered = co_await context_.rpc.ask<wire::Offer>(peer.contact(), method::kOffer, request, kOfferTimeout);
  co_return offered && offered->can_vote() && !offered->settling() && offered->load().capacity() > 0 ? offered
                                                                                                     : std::nullopt;
}

}  // namespace mosaic::dht
