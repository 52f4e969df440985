#include "dht/placement/loads.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"
#include "dht/placement/harmless_loads.h"
#include "dht/placement/neighbourhood.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

using Seconds = std::chrono::duration<double>;

// Less than this, in the whole network or at one peer, is not worth moving data for. An empty range counts for these
// bytes, so that ranges spread out before there is any data.
constexpr Load kLeastInNetwork{.bytes = 2 << 20, .reads_per_second = 3000};
constexpr Load kLeastAtPeer{.bytes = 8 << 10, .reads_per_second = 5};
// Read rates are averaged for long enough to count this many at the mean peer, or they would be mostly noise.
constexpr double kReadsToAverage = 150;
constexpr Seconds kShortestReadMemory = 6s;
// One holder's rate is noisier than the mean of four.
constexpr double kTrustInOneHolder = 0.9;
constexpr Duration kSampleInterval = 10s;
// Times that, at a peer of a large network that leads no range, and so decides nothing by the mean.
constexpr int kFollowersSampleGaps = 6;
constexpr Duration kSampleLife = 90s;
// From when all ranges have routes until all their holders have counted them.
constexpr Duration kTimeToTellFounders = 2 * kHeartbeatInterval;
// Growth by this factor brings newcomers that should not wait to be sampled by chance.
constexpr double kGrowthWorthSampling = 1.02;
constexpr size_t kPeersResampled = 24;
constexpr Duration kLeastResampleGap = 250ms;
constexpr Duration kOfferTimeout = 2s;
// An unloaded peer looks healthy, so one that was replaced would soon be given ranges, and be replaced again.
constexpr Duration kUnreliableAfterSilence = 2min;
constexpr Duration kUnreliableAfterSlowness = 10min;
constexpr Duration kSuspendedForSlowness = 10s;
constexpr Duration kLongestUnreliable = 1h;
// In one epoch. The old copy gets no removals meanwhile.
constexpr Duration kWaitToBeTakenBack = 1min;
constexpr Duration kSyncCheckInterval = 3s;
constexpr std::string_view kSyncCheckNote = "sync-check";
constexpr Duration kReservation = 1s;
constexpr size_t kAskedForRepair = 18;
constexpr Duration kRoundLife = 500ms;
// Of a sample. The survivors of a lost quarter nearly always reach as many, and each half of a partition seldom does.
constexpr double kMostPeers = 0.6;
// So that an offer fits a message. A peer with more mates is in no team anyway.
constexpr size_t kMostMatesTold = 4096;

void add(wire::Load& total, Load range) {
  total.set_bytes(total.bytes() + static_cast<float>(range.bytes));
  total.set_reads_per_second(total.reads_per_second() + static_cast<float>(range.reads_per_second));
  total.set_ranges(total.ranges() + 1);
}

}  // namespace

Loads::Loads(Context& context, Replicas& replicas)
    : context_(context), replicas_(replicas), has_restarted_(!replicas.all().empty()), averaged_at_(context.now()) {
  own_.mutable_load()->set_capacity(static_cast<float>(context.options.capacity));
  context_.rpc.serve(method::kOffer, [this](const transport::Request& request) {
    if (wire::OfferRequest asked; asked.ParseFromString(request.body)) {
      // Afresh, so that the repairs after a crash do not all choose the same peer.
      measure_own();
      if (asked.reserve() && !own_.settling()) {
        settling_until_ = context_.now() + kReservation;
      }
      request.reply(own_.SerializeAsString());
    }
  });
}

Load Loads::of(const Replica& replica) const {
  return {static_cast<double>(context_.store.bytes_in(replica.config().range)), replica.reads_per_second()};
}

double Loads::typical_reads() const {
  const size_t peers = std::max<size_t>(context_.directory.peer_count(), 1);
  return std::max({mean_.reads_per_second, kLeastInNetwork.reads_per_second / static_cast<double>(peers),
                   kLeastAtPeer.reads_per_second, harmless_reads_per_second(peers)});
}

double Loads::bytes_of_empty_range() const {
  const auto peers = static_cast<double>(std::max<size_t>(context_.directory.peer_count(), 1));
  return std::max(kLeastInNetwork.bytes / peers, kLeastAtPeer.bytes);
}

double Loads::typical_bytes() const { return mean_.bytes + (std::max(mean_ranges_, 1.0) * bytes_of_empty_range()); }

double Loads::harmless_share_of_data() const {
  return 1 + (harmless_excess_bytes(context_.directory.peer_count()) / typical_bytes());
}

Share Loads::share(Load load, double ranges) const {
  return {(load.bytes + (ranges * bytes_of_empty_range())) / typical_bytes(), load.reads_per_second / typical_reads()};
}

Share Loads::share(const wire::Load& load) const {
  return (share({load.bytes(), load.reads_per_second()}, load.ranges()) * (1 / load.capacity())) +
         Share{.data = load.full() ? kDataOfFullPeer : 0};
}

Share Loads::share_of_holders(const Config& config) const {
  const std::vector<PeerInfo> holders = config.peers(Role::serving);
  Share whole;
  for (const PeerInfo& holder : holders) {
    const auto heard = samples_.find(holder.address);
    const Share one = share(heard == samples_.end() ? own() : heard->second.load);
    whole = {std::max(whole.data, one.data), whole.reads + (one.reads / static_cast<double>(holders.size()))};
  }
  return whole;
}

double Loads::reads_of_holders(const Config& config) const {
  // It also serves the reads of its slow fellows, but only for as long as they are slow.
  const std::vector<PeerInfo> holders = config.peers(Role::serving);
  const auto quick = static_cast<double>(std::ranges::count_if(holders, [this](const PeerInfo& holder) {
    return holder == context_.self || context_.directory.grades().lag_of(holder) == 0us;
  }));
  const double trust = kTrustInOneHolder * quick / static_cast<double>(std::max<size_t>(holders.size(), 1));
  return typical_reads() * std::max(share_of_holders(config).reads, trust * share(own()).reads);
}

size_t Loads::count_peers_below(double limit) const {
  return std::ranges::count_if(samples_ | std::views::values,
                               [&](const Sample& sample) { return is_below(sample.load, limit); });
}

bool Loads::is_below(const wire::Load& load, double limit) const {
  return !load.unreliable() && std::max(load.ranges() / load.capacity() / mean_ranges_, share(load).largest()) < limit;
}

void Loads::average_reads() {
  const Time now = context_.now();
  const Seconds elapsed = now - std::exchange(averaged_at_, now);
  for (auto& [first, replica] : replicas_.all()) {
    // A hot range is soon counted, so it also soon shows that it has cooled.
    const double counting_rate = std::max(typical_reads(), replica.reads_per_second());
    const Seconds memory = std::max(kShortestReadMemory, Seconds(kReadsToAverage / counting_rate));
    if (replica.holds() && elapsed > 0s) {
      replica.average_reads(elapsed.count(), 1 - std::exp(-elapsed / memory));
    }
    // A new range's reads take a while to show in the rate.
    if (replica.holds() && replica.me()->role == Role::filling && mean_.reads_per_second >= typical_reads()) {
      settling_until_ = now + std::chrono::duration_cast<Duration>(memory);
    }
  }
}

void Loads::tick() {
  const Time now = context_.now();
  measure_own();
  if ((own().full() || context_.store_is_failing() || context_.syncs_fail_since) && now >= next_sync_check_) {
    tasks_.spawn(check_syncs());
  }
  std::erase_if(samples_, [&](const auto& entry) { return now - entry.second.taken > kSampleLife; });
  average_samples();
  const auto peers = static_cast<double>(context_.directory.peer_count());
  founded_by_ = context_.directory.covers_ring() ? std::min(founded_by_, now + kTimeToTellFounders) : Time::max();
  if (context_.has_teams() && !is_founded()) {
    return;
  }
  // Those that return from an outage are no newcomers.
  const bool may_have_grown = own().ranges() > 0 && !context_.directory.peers().has_mass_outage();
  const bool has_grown = may_have_grown && peers > kGrowthWorthSampling * peers_when_sampled_;
  const bool decides =
      !context_.has_teams() || std::ranges::any_of(replicas_.all() | std::views::values, &Replica::leads);
  if (!context_.neighbours.has_queues() && (now >= next_sample_ || (has_grown && decides))) {
    next_sample_ = now + (kSampleInterval * (decides ? 1 : kFollowersSampleGaps));
    tasks_.spawn(sample(has_grown && decides ? kPeersResampled : 1));
  }
  peers_when_sampled_ = has_grown || !may_have_grown ? peers : std::min(peers, peers_when_sampled_);
}

Task<> Loads::check_syncs() {
  next_sync_check_ = Time::max();
  context_.store.put_note(kSyncCheckNote, bytes_of(context_.now().time_since_epoch().count()));
  const bool is_synced = co_await context_.store.sync();
  context_.syncs_fail_since =
      is_synced ? std::nullopt : std::optional(context_.syncs_fail_since.value_or(context_.now()));
  next_sync_check_ = context_.now() + kSyncCheckInterval;
}

void Loads::measure_own() {
  average_reads();
  own_.Clear();
  *own_.mutable_peer() = to_wire(context_.self);
  own_.set_can_vote(!context_.options.client_only && !context_.leaving && !context_.syncs_fail_since);
  const uint64_t room = context_.store.room_bytes();
  // It may be crashing again and again.
  const bool is_unproven = has_restarted_ && context_.now() < context_.started_at + kLease;
  own_.set_room_bytes(context_.store_is_failing() || is_unproven ? 0 : room);
  own_.mutable_load()->set_full(room == 0);
  own_.mutable_load()->set_capacity(static_cast<float>(context_.options.capacity));
  bool suspended = false;
  // It holds little for now, but is no newcomer that ranges should move for.
  bool is_returning = is_unproven;
  bool settling = context_.now() < settling_until_;
  // Its probation begins only as it hears that it was replaced.
  bool may_be_replaced = false;
  for (const auto& [first, replica] : replicas_.all()) {
    suspended |= replica.place() && !replica.outdated() && replica.me()->suspended;
    if (!replica.holds() || replica.me()->retiring) {
      is_returning |= expects_back(replica);
      continue;
    }
    may_be_replaced |= !replica.outdated() && replica.without_lease_for(context_.now()) > kLease;
    Load load = of(replica);
    if (replica.me()->role == Role::filling) {
      settling = true;
      load.bytes = std::max(load.bytes, mean_.bytes / (mean_ranges_ + 1));
    }
    add(*own_.mutable_load(), load);
    for (const Member& member : std::span(replica.config().members).first(replica.config().holder_count())) {
      const auto id = static_cast<uint64_t>(member.peer.id);
      auto& shared = *own_.mutable_ranges_shared_with();
      if (!member.retiring && &member != replica.me() && (shared.size() < kMostMatesTold || shared.contains(id))) {
        ++shared[id];
      }
    }
  }
  unsuspended_at_ = suspended ? unsuspended_at_ : context_.now();
  const bool unreliable = suspended || is_returning || context_.now() < unreliable_until_;
  own_.mutable_load()->set_unreliable(unreliable);
  own_.set_slow(suspended || (unreliable && was_slow_));
  own_.set_settling(unreliable || settling);
  const Time back_since = std::max(context_.started_at, unreliable_until_ - unreliable_for_);
  own_.set_may_return(hopes_to_return() && !suspended && !may_be_replaced &&
                      context_.now() >= back_since + kSteadyAfter);
  heard(context_.self.address, own());
}

bool Loads::hopes_to_return() const {
  const bool has_relapsed = context_.now() < unreliable_until_ && unreliable_for_ > kUnreliableAfterSilence;
  return context_.options.balance && !was_slow_ && !has_relapsed && own_.can_vote() && !own().full() &&
         !context_.store_is_failing();
}

bool Loads::expects_back(const Replica& replica) const {
  return replica.without_lease_for(context_.now()) < kWaitToBeTakenBack &&
         includes(replica.config().absentees(context_.network_clock.seconds()), context_.self.id) && hopes_to_return();
}

std::vector<PeerInfo> Loads::mates() const {
  std::vector<PeerInfo> found = {context_.self};
  for (const auto& [first, replica] : replicas_.all()) {
    for (const Member& member : replica.config().members) {
      if (replica.holds() && member.holds() && std::ranges::count(found, member.peer) == 0) {
        found.push_back(member.peer);
      }
    }
  }
  return found;
}

// Mates are always among the samples, so they stand only for themselves. The others stand for all the rest.
void Loads::average_samples() {
  const std::vector<PeerInfo> mates = this->mates();
  const auto is_mate = [&](Address address) { return std::ranges::count(mates, address, &PeerInfo::address) > 0; };
  const auto sampled_mates = static_cast<double>(std::ranges::count_if(samples_ | std::views::keys, is_mate));
  const double others = static_cast<double>(samples_.size()) - sampled_mates;
  const double rest = std::max(others, static_cast<double>(context_.directory.peer_count()) - sampled_mates);
  Load total;
  double ranges = 0;
  double capacity = 0;
  for (const auto& [address, sample] : samples_) {
    const double weight = is_mate(address) || others < 2 ? 1 : rest / others;
    total.bytes += weight * sample.load.bytes();
    total.reads_per_second += weight * sample.load.reads_per_second();
    ranges += weight * sample.load.ranges();
    capacity += weight * sample.load.capacity();
  }
  mean_ = {total.bytes / capacity, total.reads_per_second / capacity};
  mean_ranges_ = ranges / capacity;
}

void Loads::heard(Address from, const wire::Load& load) {
  // A founder that has yet to hear of its ranges would lower the mean, and pass for a newcomer as long as samples live.
  if (load.capacity() > 0 && (load.ranges() > 0 || is_founded() || from == context_.self.address)) {
    samples_[from] = {context_.now(), load};
  }
}

void Loads::epoch_changed(const Replica& replica, const std::optional<Config>& earlier) {
  const auto means_to_hold = [this](const Config& config) {
    const std::optional<size_t> place = config.place_of(context_.self.incarnation);
    return place &&
           (config.members[*place].suspended || (config.members[*place].holds() && !config.members[*place].stands_in));
  };
  const Time now = context_.now();
  if (earlier && means_to_hold(*earlier) && !means_to_hold(replica.config()) && now >= unreliable_until_ &&
      !earlier->members[*earlier->place_of(context_.self.incarnation)].retiring && !context_.store_is_failing()) {
    const bool is_relapse = now - unreliable_until_ < kLongestUnreliable;
    // A silent peer hears nothing of its suspension, or only as it returns and is replaced.
    was_slow_ = earlier->members[*earlier->place_of(context_.self.incarnation)].suspended &&
                now - unsuspended_at_ > kSuspendedForSlowness;
    unreliable_for_ = std::clamp(is_relapse ? 2 * unreliable_for_ : 0s,
                                 was_slow_ ? kUnreliableAfterSlowness : kUnreliableAfterSilence, kLongestUnreliable);
    unreliable_until_ = now + unreliable_for_;
  }
}

Task<> Loads::sample(size_t count) {
  for (const wire::Offer& offer : co_await ask(context_.directory.random_peers(count))) {
    heard(Address::unpack(offer.peer().address()), offer.load());
  }
}

Task<> Loads::resample() {
  const Time stale = context_.now() - (2 * kHeartbeatInterval);
  if (context_.now() >= resampled_at_ + kLeastResampleGap) {
    co_await sample(kPeersResampled);
    resampled_at_ = context_.now();
  }
  measure_own();
  std::erase_if(samples_, [&](const auto& entry) { return entry.second.taken < stale; });
  average_samples();
}

std::vector<PeerInfo> Loads::peers_near(const Config& config) const {
  std::vector<PeerInfo> near = neighbourhood_of(config.range.first, context_.directory.peers());
  std::ranges::shuffle(near, context_.runtime.random);
  return near;
}

Task<std::vector<wire::Offer>> Loads::ask_near(const Config& config) {
  std::vector<PeerInfo> asked = most_needed(peers_near(config), kNeighbourhood, context_.directory.peers());
  std::ranges::copy_if(mates(), std::back_inserter(asked),
                       [&](const PeerInfo& mate) { return std::ranges::count(asked, mate.id, &PeerInfo::id) == 0; });
  return ask(std::move(asked));
}

Task<std::vector<wire::Offer>> Loads::ask(std::vector<PeerInfo> peers) { return ask(std::move(peers), {}); }

Task<bool> Loads::reserve(std::vector<PeerInfo> peers) {
  const std::vector<wire::Offer> offers = co_await ask(peers, {.reserve = true});
  co_return std::cmp_equal(std::ranges::count(offers, false, &wire::Offer::settling), peers.size());
}

Task<std::vector<wire::Offer>> Loads::ask_for_repair(Config config, std::vector<PeerId> silent,
                                                     std::optional<Duration> grace) {
  const auto choose = [&] {
    std::vector<PeerInfo> near = peers_near(config);
    std::erase_if(near, [&](const PeerInfo& peer) { return std::ranges::count(silent, peer.id) > 0; });
    return most_needed(near, kAskedForRepair, context_.directory.peers());
  };
  co_return co_await join(grace ? full_round_ : hasty_round_, choose,
                          grace ? Asking{.grace = *grace} : Asking{.hasty = true});
}

Task<bool> Loads::reaches_most_peers() {
  const size_t asked = std::min(kPeersResampled, context_.directory.peer_count());
  const std::vector<wire::Offer> offers =
      co_await join(reach_round_, [&] { return context_.directory.random_peers(asked); }, {});
  co_return static_cast<double>(offers.size()) > kMostPeers* static_cast<double>(asked);
}

Task<std::vector<wire::Offer>> Loads::join(Round& round, std::function<std::vector<PeerInfo>()> choose, Asking how) {
  if (context_.now() >= round.fresh_until) {
    Future<> answered = round.waiting.emplace_back(context_.clock()).future();
    if (round.waiting.size() == 1) {
      round.offers = co_await ask(choose(), how);
      round.fresh_until = context_.now() + kRoundLife;
      std::ranges::for_each(std::exchange(round.waiting, {}), [](const Promise<>& waiting) { waiting.set(); });
    }
    co_await answered;
  }
  co_return round.offers;
}

void Loads::note_repair(const Replica& replica, const Config& next) {
  for (Round* round : {&hasty_round_, &full_round_}) {
    for (wire::Offer& offer : round->offers) {
      const std::optional<size_t> place = next.place_of(from_wire(offer.peer()).incarnation);
      if (place && next.members[*place].admitted == next.epoch) {
        add(*offer.mutable_load(), of(replica));
      }
    }
  }
}

Task<std::vector<wire::Offer>> Loads::ask(std::vector<PeerInfo> peers, Asking how) {
  std::vector<transport::Contact> contacts;
  std::ranges::transform(peers, std::back_inserter(contacts), &PeerInfo::contact);
  wire::OfferRequest request;
  request.set_reserve(how.reserve);
  // The holders' own answers do not make up for a missing one.
  const size_t enough = contacts.size() - (how.hasty ? (contacts.size() - std::min(contacts.size(), kHolders)) / 4 : 0);
  std::vector<wire::Offer> offers = co_await gather<wire::Offer>(
      context_, contacts, method::kOffer, request.SerializeAsString(), kOfferTimeout,
      [enough](const std::vector<wire::Offer>& so_far) { return so_far.size() >= enough; }, how.grace);
  std::erase_if(offers, [this](const wire::Offer& offer) {
    return !offer.can_vote() || context_.directory.shuns(PeerId{offer.peer().id()}) || !(offer.load().capacity() > 0);
  });
  co_return offers;
}

}  // namespace mosaic::dht
