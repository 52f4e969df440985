#include "dht/placement/team_balancer.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "dht/common_wire.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// Shares of the mean peer's load. Every move is news for the whole network, so these are laxer than a small one's.
constexpr double kBusyTeam = 1.4;
constexpr double kFairShare = 1.2;
constexpr double kRoomForStrays = 1.3;
constexpr double kHotRange = 1.2;
constexpr double kSharedOutRange = 0.6;
constexpr double kCooledRange = 0.15;
constexpr double kHeavyRange = 0.5;
// Where so many of the sampled peers are spares, they draw ranges from any team that carries more than this.
constexpr size_t kSparesWorthAsking = 2;
constexpr double kSharesWithSpares = 1.1;
constexpr double kLeastGain = 0.3;
// Data that changes by this share within the patience is being loaded or handed over, and will be elsewhere soon.
constexpr double kSharpChange = 0.25;
constexpr Duration kPatience = 4s;
// Outlasts a burst. It also gives a hot word time to split, which spreads its reads without making any new neighbours.
constexpr Duration kReadPatience = 25s;
constexpr Duration kLongestRest = 30s;
// A team that has lost a peer waits this long for a spare, since dissolving it copies three times as much.
constexpr Duration kWaitForSpare = 60s;
constexpr size_t kCandidatesAsked = 32;

bool includes(const std::vector<PeerInfo>& peers, const PeerInfo& peer) {
  return std::ranges::count(peers, peer.id, &PeerInfo::id) > 0;
}

bool is_held_by(const Config& config, const std::vector<PeerInfo>& team) {
  return std::ranges::all_of(config.peers(Role::serving), [&](const PeerInfo& peer) { return includes(team, peer); });
}

}  // namespace

std::vector<const Seat*> TeamBalancer::led() const {
  std::vector<const Seat*> found;
  for (const auto& [first, seat] : seats_.all()) {
    if (seat.leads() && seat.is_settled()) {
      found.push_back(&seat);
    }
  }
  return found;
}

TeamBalancer::Team TeamBalancer::own_team() const {
  Team team{.peers = loads_.team(), .is_own = true};
  for (const PeerInfo& peer : team.peers) {
    team.loads.push_back(loads_.last_heard(peer).value_or(loads_.own()));
  }
  return team;
}

Share TeamBalancer::busiest(const Team& team, Share extra) const {
  Share most;
  for (const wire::Load& load : team.loads) {
    const Share share = (loads_.share(load) + extra) * (1 / load.capacity());
    most = {std::max(most.data, share.data), std::max(most.reads, share.reads)};
  }
  return most;
}

bool TeamBalancer::is_stray(const Seat& seat) const {
  return seat.config.extra_holders == 0 && !is_held_by(seat.config, loads_.team());
}

bool TeamBalancer::is_overloaded() const {
  const Share share = busiest(own_team());
  const bool reads_count = reads_high_since_ && context_.now() - *reads_high_since_ > kReadPatience;
  return (reads_count ? share.largest() : share.data) >
         (loads_.spares_heard() >= kSparesWorthAsking ? kSharesWithSpares : kBusyTeam);
}

bool TeamBalancer::is_spare(const wire::Load& load) const {
  return load.ranges() == 0 || load.capacity() - loads_.share(load).largest() >= 1;
}

std::optional<size_t> TeamBalancer::fitting_extra_holders(const Seat& seat) const {
  const Share share = loads_.share(seat);
  const size_t extra = seat.config.extra_holders;
  if (extra > 0 && share.reads < kCooledRange) {
    return extra / 2;
  }
  // A range that is hot because it is huge would cost more to copy than its words cost to split.
  if (share.reads > kHotRange && share.data < 1 && extra < kMaxExtraHolders) {
    const double holders = std::ceil(static_cast<double>(kHolders + extra) * share.reads / kSharedOutRange);
    return std::min(kMaxExtraHolders, static_cast<size_t>(holders) - kHolders);
  }
  return std::nullopt;
}

std::optional<size_t> TeamBalancer::wanted_extra_holders(const Seat& seat) const {
  const auto since = misfit_since_.find(seat.config.range);
  const bool lasted = since != misfit_since_.end() && context_.now() - since->second > kReadPatience;
  return lasted ? fitting_extra_holders(seat) : std::nullopt;
}

bool TeamBalancer::has_work() const {
  return std::ranges::any_of(
      led(), [this](const Seat* seat) { return wanted_extra_holders(*seat) || is_stray(*seat) || is_overloaded(); });
}

void TeamBalancer::watch() {
  const Time now = context_.now();
  const auto track = [now](std::optional<Time>& since, bool holds) {
    since = holds ? std::optional(since.value_or(now)) : std::nullopt;
  };
  const std::vector<const Seat*> seats = led();
  track(strays_since_, std::ranges::any_of(seats, [this](const Seat* seat) { return is_stray(*seat); }));
  track(reads_high_since_, busiest(own_team()).reads > kFairShare);
  const std::map<Range, Time> before = std::exchange(misfit_since_, {});
  for (const Seat* seat : seats) {
    if (const Range range = seat->config.range; fitting_extra_holders(*seat)) {
      misfit_since_[range] = before.contains(range) ? before.at(range) : now;
    }
  }
}

void TeamBalancer::tick() {
  const Time now = context_.now();
  watch();
  if (!has_work()) {
    rest_ = {};
    rest_until_ = now + kPatience;
  } else if (std::abs(loads_.own().bytes() - steady_bytes_) > kSharpChange * steady_bytes_) {
    rest_until_ = std::max(rest_until_, now + kPatience);
    steady_bytes_ = loads_.own().bytes();
  }
  // One range moves at a time, so that each decision sees the loads that the last one left.
  const bool moving = std::ranges::any_of(seats_.all(), [](const auto& entry) {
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
  const bool acted = has_work() && co_await reshape_or_move();
  rest_ = acted ? 0s : std::clamp<Duration>(2 * rest_, kPatience, kLongestRest);
  rest_until_ = context_.now() + context_.runtime.random.jitter(acted ? kHeartbeatInterval : rest_);
  working_ = false;
}

Task<bool> TeamBalancer::reshape_or_move() {
  for (const Seat* seat : led()) {
    if (const std::optional<size_t> extra = wanted_extra_holders(*seat)) {
      steward_.wish(*seat, {.extra_holders = extra});
      co_return true;
    }
  }
  const std::vector<Team> teams =
      teams_among(co_await loads_.ask_near({.range = led().front()->config.range}, {}, kCandidatesAsked));
  Move best;
  const Seat* heaviest = nullptr;
  for (const Seat* seat : led()) {
    for (const Team& team : teams) {
      if (const double gained = worth(*seat, team); gained > best.worth) {
        best = {seat->config, team, gained};
      }
    }
    if (may_split_for_load(seat->config, context_.directory.peer_count()) &&
        loads_.share(*seat).largest() > (heaviest != nullptr ? loads_.share(*heaviest).largest() : kHeavyRange)) {
      heaviest = seat;
    }
  }
  if (best.worth > 0) {
    co_return co_await make(std::move(best));
  }
  // Having found no move twice, a busy team probably has a range that is too heavy to move whole.
  if (heaviest != nullptr && rest_ > 0s && is_overloaded() && busiest(own_team()).largest() > kBusyTeam) {
    steward_.wish(*heaviest, {.split = true});
  }
  co_return false;
}

std::vector<TeamBalancer::Team> TeamBalancer::teams_among(const std::vector<wire::Offer>& offers) const {
  std::vector<Team> teams = {own_team(), {}};
  for (const wire::Offer& offer : offers) {
    const PeerInfo peer = from_wire(offer.peer());
    if (offer.settling() || offer.room_bytes() == 0) {
      continue;
    }
    for (Team& growing : std::span(teams).first(is_spare(offer.load()) ? 2 : 0)) {
      if (growing.peers.size() < kHolders && !includes(growing.peers, peer) &&
          std::ranges::count(growing.peers, peer.machine, &PeerInfo::machine) == 0) {
        growing.peers.push_back(peer);
        growing.loads.push_back(offer.load());
      }
    }
    Team offered{.loads = {offer.load()}};
    std::ranges::transform(offer.team(), std::back_inserter(offered.peers),
                           [](const wire::Peer& mate) { return from_wire(mate); });
    if (!includes(offered.peers, context_.self)) {
      teams.push_back(std::move(offered));
    }
  }
  std::erase_if(teams, [](const Team& team) { return team.peers.size() != kHolders; });
  return teams;
}

double TeamBalancer::worth(const Seat& seat, const Team& to) const {
  const std::vector<PeerInfo> holders = seat.config.peers(Role::serving);
  if (seat.config.extra_holders > 0 || is_held_by(seat.config, to.peers) ||
      distinct(to.peers, &PeerInfo::machine) < distinct(holders, &PeerInfo::machine) ||
      distinct(to.peers, &PeerInfo::region) < distinct(holders, &PeerInfo::region)) {
    return 0;
  }
  const Share range = loads_.share(seat);
  const Share mine = busiest(own_team());
  const Share relieved = busiest(own_team(), range * -1);
  const Share after = busiest(to, range);
  if (to.is_own) {
    return is_stray(seat) && busiest(to).largest() <= std::max(kBusyTeam, mine.largest())
               ? std::numeric_limits<double>::max()
               : 0;
  }
  const bool dissolving = is_stray(seat) && strays_since_ && context_.now() - *strays_since_ > kWaitForSpare;
  if (dissolving && after.largest() <= kRoomForStrays) {
    return kLeastGain + kRoomForStrays - after.largest();
  }
  // Overloading the other team in either respect would only make it pass the range on, or back.
  if (!is_overloaded() || after.data > std::max(kFairShare, relieved.data) ||
      after.reads > std::max(kFairShare, relieved.reads)) {
    return 0;
  }
  const double gain = strain(mine, 1) - strain(relieved, 1) - (strain(after, 1) - strain(busiest(to), 1));
  return gain > kLeastGain ? gain : 0;
}

Task<bool> TeamBalancer::make(Move move) {
  std::vector<Task<std::optional<wire::Offer>>> asking;
  for (const PeerInfo& peer : move.to.peers) {
    if (!includes(move.config.peers(Role::serving), peer)) {
      asking.push_back(loads_.reserve(peer));
    }
  }
  const std::vector<std::optional<wire::Offer>> offers = co_await when_all(context_.clock(), std::move(asking));
  const Seat* seat = seats_.at(move.config);
  if (seat == nullptr) {
    co_return false;
  }
  move.to.loads.clear();
  for (const std::optional<wire::Offer>& offer : offers) {
    // The slack keeps a range from moving to a peer that it would fill.
    if (!offer || static_cast<double>(offer->room_bytes()) <= 2 * loads_.of(*seat).bytes) {
      co_return false;
    }
    // The run that answered may be newer than the one that its team mate named.
    const PeerInfo peer = from_wire(offer->peer());
    std::ranges::replace_if(move.to.peers, [&](const PeerInfo& named) { return named.address == peer.address; }, peer);
    move.to.loads.push_back(offer->load());
  }
  if (worth(*seat, move.to) <= 0) {
    co_return false;
  }
  steward_.wish(*seat, {.team = std::move(move.to.peers)});
  co_return true;
}

}  // namespace mosaic::dht
