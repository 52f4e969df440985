#include "dht/placement/balancer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/placement/neighbourhood.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// Shares of the mean peer's load. Reads are noisier than bytes, and hot words split before this.
constexpr Share kBusy{.data = 1.3, .reads = 1.6};
// A peer with less than this, in ranges too, draws ranges from any that has more than the mean.
constexpr double kNewcomerAmongFew = 0.75;
constexpr double kNewcomerAmongMany = 0.5;
// A taker stays under this, or else well under the busiest giver, or the range would only be passed on.
constexpr double kFairShare = 1.25;
constexpr double kWellUnder = 0.9;
// One range's share at each holder. A team can split or move its other words, whereas more holders would each have to
// store this range on top of their own team's.
constexpr double kHotRangeAmongFew = 1.2;
constexpr double kHotRangeAmongMany = 1.8;
constexpr double kSharedOutRange = 0.6;
constexpr double kCooledRange = 0.15;
constexpr double kHeavyRange = 0.3;
// Of a range's bytes. Where a half would have less, one list is probably the whole load.
constexpr double kLeastHalf = 0.15;
constexpr size_t kMaxExtraHolders = 28;
// In units of `strain`: what one copy costs, and what it is worth at most that holders share all their ranges.
constexpr double kCostOfEmptyCopy = 0.1;
constexpr double kCostOfCopiedShare = 2;
constexpr double kWorthOfTeam = 8;
constexpr double kMuchLarger = 4;
// Holders whose `tie` falls short by more than this, at full scale, are no team.
constexpr double kLoosestTie = 0.25;
// Data that changes by this share is being loaded or handed over, and will be elsewhere soon.
constexpr double kSharpChange = 0.25;
// Of their peak. A smoothed rate takes longer than the patience to forget a very hot word that has split.
constexpr double kSharpFall = 0.6;
// These double with the scale. Reads outlast a burst, and a word's split, which spreads them without new neighbours. A
// team that has lost a peer waits for a spare, since dissolving it copies three times as much.
constexpr Duration kDataPatience = 5s;
constexpr Duration kReadPatience = 10s;
constexpr Duration kStrayPatience = 35s;
// A scattered team sends about 50 datagrams a second more. Dissolving it takes as many for this much of a peer's data.
constexpr double kBytesWorthASecond = 15'000;
// A look asks over 70 peers. Each fruitless one, up to this many, lengthens the rest before the next.
constexpr int kMostRestsInOne = 4;
constexpr Duration kSparesExpectedFor = 160s;
// One hot key cannot be divided, so splitting for load has to stop somewhere.
constexpr int kExtraDepth = 3;
// Roughly, over the whole network.
constexpr size_t kSplitsASecond = 100;

using Team = std::vector<PeerInfo>;

// Grows steeply, so that evening out the largest loads counts for most.
double strain(Share share) { return std::pow(share.data, 4) + std::pow(share.reads, 4); }

// From 0 to 1: how many of their ranges two peers hold together, apart from one that `holders` have. Two that hold
// nothing else could become a team, and so could a larger peer's other mates.
double tie(const wire::Offer& one, PeerId id, const wire::Load& other, const std::vector<PeerInfo>& holders = {}) {
  const int mine = includes(holders, from_wire(one.peer()).id) ? 1 : 0;
  const int its = includes(holders, id) ? 1 : 0;
  const auto shared = one.ranges_shared_with().find(static_cast<uint64_t>(id));
  const double most = std::min(one.load().capacity(), other.capacity()) *
                      std::max((static_cast<double>(one.load().ranges()) - mine) / one.load().capacity(),
                               (static_cast<double>(other.ranges()) - its) / other.capacity());
  const double together =
      shared == one.ranges_shared_with().end() ? 0 : static_cast<double>(shared->second) - (mine * its);
  return most > 0 ? std::min(1.0, together / most) : 1;
}

// Each peer with the three that are tied to it most closely.
std::vector<Team> teams_among(const std::map<PeerId, wire::Offer>& offers, const Landscape& network) {
  std::vector<Team> teams;
  for (const auto& [id, offer] : offers) {
    std::multimap<double, PeerInfo, std::greater<>> by_tie;
    for (const auto& [other_id, other] : offers) {
      by_tie.emplace(other_id == id ? 2 : tie(offer, other_id, other.load()), from_wire(other.peer()));
    }
    const auto closest = by_tie | std::views::values;
    teams.push_back(network.varied({closest.begin(), closest.end()}, kHolders));
  }
  return teams;
}

}  // namespace

std::vector<const Replica*> Balancer::led() const {
  std::vector<const Replica*> found;
  for (const auto& [first, replica] : replicas_.all()) {
    if (replica.leads() && replica.is_settled()) {
      found.push_back(&replica);
    }
  }
  return found;
}

size_t Balancer::fitting_extra_holders(const Replica& replica) const {
  const Share share = loads_.share(replica);
  const size_t extra = replica.config().extra_holders;
  // A range that is hot because it is huge would cost more to copy than its words cost to split.
  const bool is_hot = share.reads > std::lerp(kHotRangeAmongFew, kHotRangeAmongMany, context_.scale()) &&
                      share.data < std::max(1.0, share.reads / 2) &&
                      loads_.share_of_holders(replica.config()).reads > kBusy.reads;
  if (!is_hot && share.reads >= kCooledRange) {
    return extra;
  }
  const double wanted = std::ceil(static_cast<double>(kHolders + extra) * share.reads / kSharedOutRange);
  const size_t most = std::min(kHolders + kMaxExtraHolders, context_.directory.peer_count());
  return std::max(kHolders, std::min(most, static_cast<size_t>(wanted))) - kHolders;
}

bool Balancer::awaits_sleeper(const Config& config) const {
  const int64_t now = context_.network_clock.seconds();
  const bool is_worth_a_wait =
      static_cast<double>(now - config.replaced_at) < loads_.own().bytes() / kBytesWorthASecond;
  return std::ranges::any_of(config.absentees(now),
                             [&](const PeerInfo& absent) { return absent.is_part_time || is_worth_a_wait; });
}

double Balancer::share_of_newcomer() const {
  return std::lerp(kNewcomerAmongFew, kNewcomerAmongMany, context_.scale());
}

bool Balancer::hears_of_newcomers() const {
  const bool expects_spares = context_.has_teams() && context_.now() < spares_expected_until_ &&
                              context_.directory.peer_count() <= peers_with_spares_;
  return loads_.count_peers_below(share_of_newcomer()) >= (expects_spares ? kHolders : 1);
}

void Balancer::expect_spares() {
  spares_expected_until_ = context_.now() + kSparesExpectedFor;
  peers_with_spares_ = context_.directory.peer_count();
}

double Balancer::most_bearable_data() const { return std::max(kBusy.data, loads_.harmless_share_of_data()); }

void Balancer::watch() {
  const wire::Load& own = loads_.own();
  const bool balances = context_.options.balance;
  // In an outage the absent seem idle and their teams busy, and moves would have to be undone when they return.
  // So it is in an overload, in which reads turn from the slow to the quick.
  const bool moves = balances && !context_.directory.peers().has_mass_outage() && !context_.neighbours.has_queues() &&
                     !context_.rpc.pressure().has_lasted();
  Share most;
  double loosest = 1;
  bool has_misfit = false;
  bool has_full_holder = false;
  for (const Replica* replica : led()) {
    const Share holders = loads_.share_of_holders(replica->config());
    most = {std::max(most.data, holders.data), std::max(most.reads, holders.reads)};
    has_misfit |= fitting_extra_holders(*replica) != replica->config().extra_holders;
    for (const PeerInfo& holder : replica->config().peers(Role::serving)) {
      const PeerRow* row = context_.directory.peers().find(holder.id);
      has_full_holder |= row != nullptr && row->condition.full;
      const bool counts =
          holder != context_.self && replica->config().extra_holders == 0 && !awaits_sleeper(replica->config());
      loosest =
          std::min(loosest, counts ? std::max(1.0F, own.capacity()) * tie(loads_.own_offer(), holder.id, own) : 1);
    }
  }
  const bool data_shifts = std::abs(own.bytes() - steady_bytes_) > kSharpChange * steady_bytes_;
  steady_bytes_ = data_shifts ? own.bytes() : steady_bytes_;
  const bool reads_fall = own.reads_per_second() < kSharpFall * peak_reads_;
  peak_reads_ = most.reads > kBusy.reads && !reads_fall ? std::max(peak_reads_, own.reads_per_second()) : 0;

  const auto note = [this](Trouble& trouble, bool goes_on, Duration patience) {
    const Time due = context_.now() + std::chrono::duration_cast<Duration>(patience * (1 + context_.scale()));
    trouble = !goes_on ? Trouble{} : trouble.look_at == Time::max() ? Trouble{due} : trouble;
  };
  const double busy_data = hears_of_newcomers() ? 1 : has_full_holder ? kBusy.data : most_bearable_data();
  note(data_, moves ? most.data > busy_data && !data_shifts : has_full_holder, kDataPatience);
  note(reads_, ((moves && most.reads > kBusy.reads) || (balances && has_misfit)) && !reads_fall, kReadPatience);
  note(strays_, moves && context_.scale() * (1 - loosest) > kLoosestTie, kStrayPatience);
}

void Balancer::tick() {
  const size_t peers = context_.directory.peer_count();
  if (!loads_.is_founded()) {
    expect_spares();
  }
  for (const Replica* replica : led()) {
    // All ranges are due at the same moment, and a large network could not gossip that many routes at once.
    if (replica->config().range.depth < natural_depth(peers) &&
        context_.runtime.random.below(1 + (peers / kSplitsASecond)) == 0) {
      reconfigurer_.wish(*replica, {.split = true});
    }
  }
  // One range moves at a time, so that each decision sees the loads that the last one left. Repairs go first.
  const bool moving = std::ranges::any_of(replicas_.all() | std::views::values, [](const Replica& replica) {
    return replica.leads() && replica.config().count(Role::filling) > 0;
  });
  if (!moving && !looking_ && !context_.leaving) {
    watch();
    // A move adds to an overload, unless this peer's reads are its cause.
    if (context_.neighbours.has_queues()
            ? context_.now() >= reads_.look_at && context_.account.spend(ControlAccount::Need::epoch, kNeighbourhood)
            : is_due()) {
      tasks_.spawn(look());
    }
  }
}

Task<> Balancer::look() {
  looking_ = true;
  // When the whole network gets busier, every peer is far above a mean that is some seconds old.
  co_await loads_.resample();
  watch();
  const Time began = context_.now();
  const bool acted = is_due() && co_await reshape_or_move();
  for (Trouble* trouble : {&data_, &reads_, &strays_}) {
    if (trouble->look_at <= began) {
      trouble->fruitless_looks = acted ? 0 : std::min(trouble->fruitless_looks + 1, kMostRestsInOne);
      const auto rest = (1s + (context_.scale() * 9s)) * std::pow(trouble->fruitless_looks, 1 + context_.scale());
      trouble->look_at = began + context_.runtime.random.jitter(std::chrono::duration_cast<Duration>(rest));
    }
  }
  looking_ = false;
}

Task<bool> Balancer::reshape_or_move() {
  for (const Replica* replica : led()) {
    if (const size_t extra = fitting_extra_holders(*replica);
        extra != replica->config().extra_holders && context_.now() >= reads_.look_at) {
      co_return reconfigurer_.wish(*replica, {.extra_holders = extra});
    }
  }
  Offers offers;
  for (wire::Offer& offer : co_await loads_.ask_near(led().at(context_.runtime.random.below(led().size()))->config())) {
    offers.emplace(from_wire(offer.peer()).id, std::move(offer));
  }
  const auto is_newcomer = [this](const wire::Offer& offer) {
    return loads_.is_below(offer.load(), share_of_newcomer());
  };
  if (std::cmp_less(std::ranges::count_if(offers | std::views::values, is_newcomer), kHolders)) {
    expect_spares();
  }
  double best = 0;
  Config config;
  std::vector<PeerInfo> successors;
  const std::vector<Team> whole_teams = teams_among(offers, context_.directory.peers().landscape());
  for (const Replica* replica : led()) {
    std::vector<Team> teams = whole_teams;
    for (const wire::Offer& offer : offers | std::views::values) {
      for (size_t place = 0; place < replica->config().count(Role::serving); ++place) {
        teams.emplace_back(replica->config().peers(Role::serving))[place] = from_wire(offer.peer());
      }
    }
    for (Team& team : teams) {
      if (const double gained = worth(*replica, team, offers); gained > best) {
        std::tie(best, config, successors) = std::tuple(gained, replica->config(), std::move(team));
      }
    }
  }
  if (best > 0) {
    std::vector<PeerInfo> takers = successors;
    std::erase_if(takers, [&](const PeerInfo& peer) { return includes(config.peers(Role::serving), peer.id); });
    const Replica* replica = co_await loads_.reserve(std::move(takers)) ? replicas_.at(config) : nullptr;
    co_return replica != nullptr&& reconfigurer_.wish(*replica, {.team = std::move(successors)});
  }
  // Busy holders that twice find no move probably have a range that is too heavy to move whole.
  for (const Replica* replica : led()) {
    const Config& whole = replica->config();
    const Share holders = loads_.share_of_holders(whole);
    const double lower =
        static_cast<double>(context_.store.bytes_in(whole.range.lower_half())) / loads_.of(*replica).bytes;
    if (((holders.data > kBusy.data && data_.fruitless_looks > 0) || reads_.fruitless_looks > 0) &&
        loads_.share(*replica).largest() > kHeavyRange && std::min(lower, 1 - lower) > kLeastHalf &&
        whole.extra_holders == 0 && whole.range.depth < natural_depth(context_.directory.peer_count()) + kExtraDepth) {
      co_return reconfigurer_.wish(*replica, {.split = true});
    }
  }
  co_return false;
}

double Balancer::worth(const Replica& replica, const std::vector<PeerInfo>& team, const Offers& offers) const {
  const std::vector<PeerInfo> holders = replica.config().peers(Role::serving);
  const auto is_there_twice = [&](const PeerInfo& peer) {
    return std::ranges::count(team, peer.id, &PeerInfo::id) > 1;
  };
  const auto located = [&](std::vector<PeerInfo> peers) {
    for (PeerInfo& peer : peers) {
      peer.area = offers.contains(peer.id) ? offers.at(peer.id).peer().area() : peer.area;
    }
    return peers;
  };
  if (replica.config().extra_holders > 0 || team.size() != holders.size() || team.size() > kHolders ||
      std::ranges::any_of(team, is_there_twice) ||
      !std::ranges::all_of(holders, [&](const PeerInfo& holder) { return offers.contains(holder.id); }) ||
      context_.directory.peers().landscape().is_narrower(located(team), located(holders))) {
    return 0;
  }
  const Share range = loads_.share(replica);
  // Reads that have only just risen are no reason to move a range, but still a reason not to take one.
  const Share relief{range.data, context_.now() >= reads_.look_at ? range.reads : 0};
  const double holders_reads = loads_.share_of_holders(replica.config()).reads;
  double gain = 0;
  double most_allowed = kFairShare;
  bool is_too_full = false;
  for (const PeerInfo& giver :
       holders | std::views::filter([&](const PeerInfo& peer) { return !includes(team, peer.id); })) {
    const wire::Load& load = offers.at(giver.id).load();
    const Share before{loads_.share(load).data, std::min(loads_.share(load).reads, holders_reads)};
    gain += load.capacity() * (strain(before) - strain(before + (relief * (-1 / load.capacity()))));
    most_allowed = std::max(most_allowed, kWellUnder * before.largest());
    is_too_full |= load.full() || before.data > most_bearable_data();
  }
  int copies = 0;
  bool has_newcomer = false;
  for (const PeerInfo& taker :
       team | std::views::filter([&](const PeerInfo& peer) { return !includes(holders, peer.id); })) {
    const wire::Offer& offer = offers.at(taker.id);
    const Share after = loads_.share(offer.load()) + (range * (1 / offer.load().capacity()));
    // It could not take the others' ranges too, and they would be no team.
    const auto is_much_larger = [&](const PeerInfo& mate) {
      return mate.id == taker.id || offers.at(mate.id).load().capacity() > kMuchLarger * offer.load().capacity();
    };
    if ((context_.has_teams() && !is_too_full && std::ranges::all_of(team, is_much_larger)) || offer.settling() ||
        static_cast<double>(offer.room_bytes()) <= 2 * loads_.of(replica).bytes || after.largest() > most_allowed) {
      return 0;
    }
    gain -= offer.load().capacity() * (strain(after) - strain(loads_.share(offer.load())));
    ++copies;
    has_newcomer |= loads_.is_below(offer.load(), share_of_newcomer());
  }
  // A spare that fits no team stays empty, and must not keep the teams trading ranges among themselves.
  if (context_.has_teams() && !has_newcomer && !is_too_full &&
      context_.now() < std::min(reads_.look_at, strays_.look_at)) {
    return 0;
  }
  const auto cohesion = [&](const std::vector<PeerInfo>& peers) {
    double sum = 0;
    for (size_t one = 0; one < peers.size(); ++one) {
      for (const PeerInfo& other : std::span(peers).first(one)) {
        sum += tie(offers.at(peers[one].id), other.id, offers.at(other.id).load(), holders);
      }
    }
    return 2 * sum / (kHolders * (kHolders - 1));
  };
  // Holders that are all busy would each have to leave in turn, so they had better leave together.
  const double least = std::ranges::min(holders | std::views::transform([&](const PeerInfo& holder) {
                                          return loads_.share(offers.at(holder.id).load()).largest();
                                        }));
  const double closer = (cohesion(team) - cohesion(holders)) * std::max(1.0, strain({least}));
  const bool may_regroup = context_.now() >= strays_.look_at && !awaits_sleeper(replica.config());
  gain += closer < 0 || may_regroup ? kWorthOfTeam * context_.scale() * closer : 0;
  return copies == 0 ? 0 : (gain / copies) - kCostOfEmptyCopy - (kCostOfCopiedShare * range.data);
}

}  // namespace mosaic::dht
