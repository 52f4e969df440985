#include "dht/placement/team_balancer.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "dht/common_wire.h"
#include "dht/placement/moves.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// Shares of the mean peer's load. Every move is news for the whole network, so these are laxer than a small one's.
constexpr double kSwampedTeam = 1.8;
constexpr double kBusyTeam = 1.4;
constexpr double kFairShare = 1.2;
// Reads are far noisier than bytes, and more uneven: a sixth of all teams begin above kBusyTeam.
constexpr double kBusyWithReads = 1.75;
constexpr double kRoomForStrays = 1.3;
constexpr double kHotRange = 1.2;
constexpr double kSharedOutRange = 0.6;
constexpr double kCooledRange = 0.15;
constexpr double kHeavyRange = 0.5;
// Where so many of the sampled peers are spares, they draw ranges from any team that carries more than this.
constexpr size_t kSparesWorthAsking = 2;
constexpr double kSharesWithSpares = 1.1;
constexpr double kSimilarCapacity = 0.7;
// A move must be clearly worth its copying, or ranges would follow noise.
constexpr double kLeastGain = 0.3;
// What is left of the peers from one second to the next.
constexpr double kMassLoss = 0.99;
constexpr Duration kRestAfterLoss = 20s;
// The mean reads over their usual level, which may grow by the second of these each second.
constexpr double kSurge = 2;
constexpr double kUsualGrowth = 1.02;
// Data that changes by this share within the patience is being loaded or handed over, and will be elsewhere soon.
constexpr double kSharpChange = 0.25;
constexpr Duration kPatience = 4s;
// Outlasts a burst. It also gives a hot word time to split, which spreads its reads without making any new neighbours.
constexpr Duration kReadPatience = 25s;
// Of its peak. A smoothed rate takes longer than the patience to forget a very hot word that has split.
constexpr double kSharpFall = 0.6;
constexpr Duration kLongestRest = 30s;
// A team that has lost a peer waits this long for a spare, since dissolving it copies three times as much.
constexpr Duration kWaitForSpare = 60s;
constexpr size_t kCandidatesAsked = 32;

std::vector<PeerInfo> peers_of(const std::vector<Mate>& team) {
  std::vector<PeerInfo> peers;
  std::ranges::transform(team, std::back_inserter(peers), &Mate::peer);
  return peers;
}

bool includes(const std::vector<Mate>& team, const PeerInfo& peer) {
  return std::ranges::any_of(team, [&](const Mate& mate) { return mate.peer.id == peer.id; });
}

bool holds(const Config& config, const PeerInfo& peer) {
  return std::ranges::any_of(config.members,
                             [&](const Member& member) { return member.holds() && member.peer.id == peer.id; });
}

// Those of the team that would have to fill.
std::vector<Mate> newcomers(const Config& config, std::vector<Mate> team) {
  std::erase_if(team, [&](const Mate& mate) { return holds(config, mate.peer); });
  return team;
}

}  // namespace

std::vector<const Replica*> TeamBalancer::led() const {
  std::vector<const Replica*> found;
  for (const auto& [first, replica] : replicas_.all()) {
    if (replica.leads() && replica.is_settled()) {
      found.push_back(&replica);
    }
  }
  return found;
}

Share TeamBalancer::own_share() const { return loads_.share(Team{{context_.self, loads_.own()}}); }

bool TeamBalancer::is_stray(const Replica& replica) const {
  return replica.config().extra_holders == 0 &&
         std::ranges::any_of(replica.config().members, [this](const Member& member) {
           return member.holds() && !includes(loads_.team(), member.peer);
         });
}

TeamBalancer::Spell TeamBalancer::Spell::extend(std::optional<Spell> before, double reads, Time now) {
  const bool goes_on = before && reads >= kSharpFall * before->peak;
  return goes_on ? Spell{before->since, std::max(before->peak, reads)} : Spell{now, reads};
}

bool TeamBalancer::has_lasted(Spell spell) const { return context_.now() - spell.since > kReadPatience; }

bool TeamBalancer::is_busy() const {
  const Share share = loads_.share(loads_.team());
  return share.data > kBusyTeam || (high_reads_ && has_lasted(*high_reads_) && share.reads > kBusyWithReads);
}

bool TeamBalancer::is_overloaded() const {
  return is_busy() ||
         (loads_.spares_heard() >= kSparesWorthAsking && loads_.share(loads_.team()).data > kSharesWithSpares);
}

bool TeamBalancer::is_spare(const wire::Load& load) const {
  // A team carries what its smallest peer can, so a much smaller one would idle three others.
  const double wanted = context_.options.capacity;
  return load.ranges() == 0 ? load.capacity() >= kSimilarCapacity * wanted
                            : load.capacity() - loads_.share(load).largest() >= wanted;
}

std::optional<size_t> TeamBalancer::fitting_extra_holders(const Replica& replica) const {
  const Share share = loads_.share(replica);
  const size_t extra = replica.config().extra_holders;
  if (extra > 0 && share.reads < kCooledRange) {
    return extra / 2;
  }
  // Mates that do not hold the range say nothing of how its holders cope.
  const Share carried = is_stray(replica) ? own_share() : loads_.share(loads_.team());
  // A range that is hot because it is huge would cost more to copy than its words cost to split.
  if (share.reads > kHotRange && share.data < 1 && extra < kMaxExtraHolders && carried.reads > kBusyWithReads) {
    const double holders = std::ceil(static_cast<double>(kHolders + extra) * share.reads / kSharedOutRange);
    return std::min(kMaxExtraHolders, static_cast<size_t>(holders) - kHolders);
  }
  return std::nullopt;
}

std::optional<size_t> TeamBalancer::wanted_extra_holders(const Replica& replica) const {
  const auto misfit = misfits_.find(replica.config().range);
  return misfit != misfits_.end() && has_lasted(misfit->second) ? fitting_extra_holders(replica) : std::nullopt;
}

bool TeamBalancer::has_work() const {
  return std::ranges::any_of(led(), [this](const Replica* replica) {
    return wanted_extra_holders(*replica) || is_stray(*replica) || is_overloaded();
  });
}

void TeamBalancer::watch() {
  const Time now = context_.now();
  const std::vector<const Replica*> replicas = led();
  const bool has_strays = std::ranges::any_of(replicas, [this](const Replica* replica) { return is_stray(*replica); });
  strays_since_ = has_strays ? std::optional(strays_since_.value_or(now)) : std::nullopt;
  high_reads_ = loads_.share(loads_.team()).reads > kBusyTeam
                    ? std::optional(Spell::extend(high_reads_, loads_.own().reads_per_second(), now))
                    : std::nullopt;
  // A surge of the whole network's reads is the worst time to add copying to them.
  if (loads_.typical_reads() > kSurge * usual_reads_) {
    usual_reads_ = loads_.typical_reads();
    high_reads_.reset();
    misfits_.clear();
    rest_until_ = std::max(rest_until_, now + kPatience);
  }
  usual_reads_ = std::min(usual_reads_ * kUsualGrowth, loads_.typical_reads());
  // Repairs go first, and so do those after a loss elsewhere that is large enough to be felt everywhere.
  const auto peers = static_cast<double>(context_.directory.peer_count());
  const bool repairing = std::ranges::any_of(replicas_.all(), [](const auto& entry) {
    return entry.second.holds() && !entry.second.outdated() && entry.second.config().count(Role::serving) < kHolders;
  });
  if (peers < kMassLoss * std::exchange(peers_before_, peers) || repairing) {
    rest_until_ = std::max(rest_until_, now + context_.runtime.random.jitter(kRestAfterLoss));
  }
  const std::map<Range, Spell> before = std::exchange(misfits_, {});
  for (const Replica* replica : replicas) {
    if (const Range range = replica->config().range; fitting_extra_holders(*replica)) {
      // A cool range only gets cooler, so its rate is of no interest.
      const double reads = loads_.share(*replica).reads > kHotRange ? loads_.of(*replica).reads_per_second : 0;
      misfits_[range] =
          Spell::extend(before.contains(range) ? std::optional(before.at(range)) : std::nullopt, reads, now);
    }
  }
}

void TeamBalancer::tick() {
  const Time now = context_.now();
  watch();
  if (!has_work()) {
    rest_ = {};
    rest_until_ = std::max(rest_until_, now + kPatience);
  } else if (std::abs(loads_.own().bytes() - steady_bytes_) > kSharpChange * steady_bytes_) {
    rest_until_ = std::max(rest_until_, now + kPatience);
    steady_bytes_ = loads_.own().bytes();
  }
  // One range moves at a time, so that each decision sees the loads that the last one left.
  const bool moving = std::ranges::any_of(replicas_.all(), [](const auto& entry) {
    return entry.second.holds() && (entry.second.me()->retiring || entry.second.me()->role == Role::filling);
  });
  if (!working_ && !moving && !context_.leaving && now >= rest_until_) {
    tasks_.spawn(work());
  }
}

Task<> TeamBalancer::work() {
  working_ = true;
  // When the whole network gets busier, every peer is far above a mean that is some seconds old.
  co_await loads_.resample();
  watch();
  const bool acted = context_.now() >= rest_until_ && has_work() && co_await reshape_or_move();
  rest_ = acted ? 0s : std::clamp<Duration>(2 * rest_, kPatience, kLongestRest);
  rest_until_ =
      std::max(rest_until_, context_.now() + context_.runtime.random.jitter(acted ? kHeartbeatInterval : rest_));
  working_ = false;
}

Task<bool> TeamBalancer::reshape_or_move() {
  for (const Replica* replica : led()) {
    if (const std::optional<size_t> extra = wanted_extra_holders(*replica)) {
      reconfigurer_.wish(*replica, {.extra_holders = extra});
      co_return true;
    }
  }
  const std::vector<Team> teams =
      teams_among(co_await loads_.ask_near({.range = led().front()->config().range}, {}, kCandidatesAsked));
  Move best;
  for (const Replica* replica : led()) {
    for (const Team& team : teams) {
      if (const double gained = worth(*replica, team); gained > best.worth) {
        best = {replica->config(), team, gained};
      }
    }
  }
  if (best.worth > 0) {
    co_return co_await make(std::move(best));
  }
  // Having found no move twice, a busy team probably has a range that is too heavy to move whole.
  if (const Replica* heaviest = heaviest_to_split(led(), loads_, context_.directory.peer_count(), kHeavyRange);
      heaviest != nullptr && rest_ > 0s && is_busy()) {
    reconfigurer_.wish(*heaviest, {.split = true});
  }
  co_return false;
}

std::vector<TeamBalancer::Team> TeamBalancer::teams_among(const std::vector<wire::Offer>& offers) const {
  // Spares complete the first two: this peer's own, and a new one.
  std::vector<Team> teams = {loads_.team(), {}};
  for (const wire::Offer& offer : offers) {
    const PeerInfo peer = from_wire(offer.peer());
    if (offer.settling() || offer.room_bytes() == 0) {
      continue;
    }
    for (Team& growing : std::span(teams).first(is_spare(offer.load()) ? 2 : 0)) {
      const auto shares_machine = [&](const Mate& mate) { return mate.peer.machine == peer.machine; };
      if (growing.size() < kHolders && std::ranges::none_of(growing, shares_machine)) {
        growing.push_back({peer, offer.load()});
      }
    }
    Team offered;
    for (const wire::Mate& mate : offer.team()) {
      if (mate.load().capacity() > 0) {
        offered.push_back({from_wire(mate.peer()), mate.load()});
      }
    }
    if (!includes(offered, context_.self)) {
      teams.push_back(std::move(offered));
    }
  }
  std::erase_if(teams, [](const Team& team) { return team.size() != kHolders; });
  return teams;
}

double TeamBalancer::worth(const Replica& replica, const Team& to) const {
  const std::vector<PeerInfo> holders = replica.config().peers(Role::serving);
  const Team filling = newcomers(replica.config(), to);
  if (replica.config().extra_holders > 0 || filling.empty() ||
      distinct(peers_of(to), &PeerInfo::machine) < distinct(holders, &PeerInfo::machine) ||
      distinct(peers_of(to), &PeerInfo::region) < distinct(holders, &PeerInfo::region)) {
    return 0;
  }
  const Share range = loads_.share(replica);
  const Share after = loads_.share(filling, range);
  if (includes(to, context_.self)) {
    // A mate may carry about what this peer does. One that is too small for that would only have the range moved on.
    const bool mends = is_stray(replica) && after.largest() <= std::max(kBusyTeam, kFairShare * own_share().largest());
    return mends ? std::numeric_limits<double>::max() : 0;
  }
  const bool dissolving = is_stray(replica) && strays_since_ && context_.now() - *strays_since_ > kWaitForSpare;
  if (dissolving && after.largest() <= kRoomForStrays) {
    return (1 + kRoomForStrays - after.largest()) / static_cast<double>(filling.size());
  }
  const Share mine = loads_.share(loads_.team());
  const double fair = mine.largest() > kSwampedTeam ? kBusyTeam : kFairShare;
  const double gain = gain_of_move(range, {mine}, {loads_.share(filling)}, fair);
  return is_overloaded() && gain > kLeastGain ? gain : 0;
}

Task<bool> TeamBalancer::make(Move move) {
  std::vector<Task<std::optional<wire::Offer>>> asking;
  for (const Mate& mate : newcomers(move.config, move.to)) {
    asking.push_back(loads_.reserve(mate.peer));
  }
  const std::vector<std::optional<wire::Offer>> offers = co_await when_all(context_.clock(), std::move(asking));
  const Replica* replica = replicas_.at(move.config);
  for (const std::optional<wire::Offer>& offer : offers) {
    if (replica == nullptr || !offer || !has_room_for(*offer, loads_.of(*replica))) {
      co_return false;
    }
    // The run that answered may be newer than the one that its team mate named.
    const Mate fresh{from_wire(offer->peer()), offer->load()};
    std::ranges::replace_if(
        move.to, [&](const Mate& named) { return named.peer.address == fresh.peer.address; }, fresh);
  }
  if (replica == nullptr || worth(*replica, move.to) <= 0) {
    co_return false;
  }
  reconfigurer_.wish(*replica, {.team = peers_of(move.to)});
  co_return true;
}

}  // namespace mosaic::dht
