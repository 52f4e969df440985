#include "dht/config.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "dht/common_wire.h"
#include "dht/timing.h"

namespace mosaic::dht {
namespace {

// How many voters of a range may come back on an old or empty disk at once.
constexpr size_t kForgetfulVoters = 2;
constexpr int kPageConfigs = 128;
constexpr size_t kPageBytes = size_t{64} * 1024;

// Which of `peers` the peer answers for.
template <typename Peers, typename Info>
std::optional<size_t> answers_for(const PeerInfo& peer, const Peers& peers, Info info) {
  auto found = std::ranges::find_if(peers, [&](const auto& other) { return std::invoke(info, other).id == peer.id; });
  if (found == peers.end() && !peer.is_established) {
    found = std::ranges::find_if(peers,
                                 [&](const auto& other) { return std::invoke(info, other).address == peer.address; });
  }
  return found == peers.end() ? std::nullopt : std::optional<size_t>(found - peers.begin());
}

bool includes(const DiskSet& larger, const DiskSet& smaller) {
  return std::ranges::all_of(
      smaller, [&](const PeerInfo& peer) { return std::ranges::count(larger, peer.id, &PeerInfo::id) > 0; });
}

}  // namespace

void Member::release() {
  role = Role::witness;
  admitted = 0;
  retiring = stands_in = false;
}

void Member::suspend(bool is_relapse) {
  // It has no copy to come back to.
  suspended = !stands_in;
  suspensions = is_relapse ? suspensions + 1 : 1;
  release();
}

void Config::Times::raise_to(const Times& other) {
  told = std::max(told, other.told);
  promised_until = std::max(promised_until, other.promised_until);
  fence = std::max(fence, other.fence);
  std::ranges::for_each(other.drops, std::bind_front(&Times::add, this));
}

void Config::Times::add(const Drop& drop) {
  const auto known = std::ranges::find(drops, drop.holder, &Drop::holder);
  Drop& latest = known != drops.end() ? *known : drops.emplace_back();
  latest = std::max(latest, drop);
}

std::optional<size_t> Config::place_of(Incarnation incarnation) const {
  const auto found =
      std::ranges::find(members, incarnation, [](const Member& member) { return member.peer.incarnation; });
  return found == members.end() ? std::nullopt : std::optional<size_t>(found - members.begin());
}

std::optional<size_t> Config::seat_of(const PeerInfo& peer) const { return answers_for(peer, members, &Member::peer); }

std::vector<PeerInfo> Config::peers(Role role) const {
  std::vector<PeerInfo> found;
  for (const Member& member : members) {
    if (member.role == role) {
      found.push_back(member.peer);
    }
  }
  return found;
}

size_t Config::count(Role role) const { return std::ranges::count(members, role, &Member::role); }

bool Config::any_suspended() const { return std::ranges::any_of(members, &Member::suspended); }

size_t Config::voter_count() const { return std::ranges::count(members, true, &Member::votes); }

const Member* Config::first_holder() const {
  const auto found = std::ranges::find(members, Role::serving, &Member::role);
  return found == members.end() ? nullptr : &*found;
}

bool Config::takes_writes() const {
  return holder_count() >= kMinCopies && first_holder() != nullptr && history.size() < kMaxDiskSets;
}

bool Config::cannot_spare(const Member& member) const {
  return member.holds() && count(Role::serving) - (member.role == Role::serving ? 1 : 0) < kMinCopies;
}

bool Config::lists(const PeerInfo& peer) const {
  return std::ranges::any_of(history,
                             [&](const DiskSet& set) { return answers_for(peer, set, std::identity()).has_value(); });
}

std::vector<PeerInfo> Config::absentees(int64_t network_seconds) const {
  std::vector<PeerInfo> absent;
  if ((network_seconds - replaced_at) * 1s < kLongestSleep) {
    std::ranges::copy_if(former_holders, std::back_inserter(absent), [this](const PeerInfo& former) {
      return std::ranges::none_of(members, [&](const Member& member) {
        return member.peer.id == former.id && (member.holds() || member.suspended);
      });
    });
  }
  return absent;
}

Route Config::route() const {
  Route route{range, epoch, peers(Role::serving)};
  const size_t wanted = kHolders + extra_holders;
  // Serving holders are the first members.
  if (route.holders.size() > wanted && std::ranges::none_of(std::span(members).first(wanted), &Member::retiring)) {
    route.holders.resize(wanted);
  }
  return route;
}

std::array<Config, 2> Config::halves(bool take_turns) const {
  Config lower = *this;
  lower.range = range.lower_half();
  lower.split_in = ++lower.epoch;
  lower.halves_take_turns = take_turns;
  return {lower, lower.sibling().value_or(lower)};
}

std::optional<Config> Config::sibling() const {
  if (split_in == 0 || split_in != epoch || range.depth == 0) {
    return std::nullopt;
  }
  const Range whole = Range::around(range.first, range.depth - 1);
  const bool is_lower = range == whole.lower_half();
  Config other = *this;
  other.range = is_lower ? whole.upper_half() : whole.lower_half();
  if (const auto serving = std::span(other.members).first(count(Role::serving));
      halves_take_turns && !serving.empty()) {
    std::ranges::rotate(serving, is_lower ? serving.begin() + 1 : serving.end() - 1);
  }
  return other;
}

bool Config::is_settled_by(std::span<const Assent> assents) const {
  const auto seats = [&](auto counts) {
    std::set<size_t> found;
    for (const Assent& assent : assents) {
      const std::optional<size_t> seat = seat_of(assent.voter);
      if (seat && members[*seat].votes && counts(assent, members[*seat].peer)) {
        found.insert(*seat);
      }
    }
    return found.size();
  };
  const size_t unrestarted = seats([](const Assent& one, const PeerInfo& named) {
    return one.is_saved && one.voter.incarnation == named.incarnation;
  });
  if (!unanimous && unrestarted >= majority()) {
    return true;
  }

  // An heir has every vote of the run that is named, so it can have forgotten only what restarted runs gave. Any two
  // quorums that count those share more voters than can forget. The unrestarted one remembers even unsaved votes.
  const size_t heirs =
      seats([](const Assent& one, const PeerInfo& named) { return one.is_saved && one.heir_of == named.incarnation; });
  if (unrestarted > 0 && 2 * (unrestarted + heirs) > voter_count() + kForgetfulVoters) {
    return true;
  }

  const size_t of_any_kind = seats([](const Assent& one, const PeerInfo& /*named*/) { return one.is_saved; });
  const size_t on_own_disk =
      seats([](const Assent& one, const PeerInfo& named) { return one.is_saved && one.voter.id == named.id; });
  const size_t recovery_quorum = std::min(voter_count(), majority() + kForgetfulVoters);
  // A wiped voter is known to have forgotten. Without this limit, new peers at reused addresses would let a
  // long-absent peer decide an old epoch again.
  const size_t wiped_allowed = std::min(kForgetfulVoters, majority() - 1);
  if (of_any_kind >= recovery_quorum && on_own_disk + wiped_allowed >= recovery_quorum) {
    return true;
  }

  // The other two quorums count only runs that began before the phase. Otherwise two phases that overlap could each
  // rest on a voter that has forgotten the other. And the named run must have ended by then, or it and a copy of its
  // folder could vote on the two sides of a partition.
  const auto is_known = [](const Assent& one, const PeerInfo& named) {
    const bool succeeds_it = one.voter.address == named.address || one.heir_of == named.incarnation;
    return (one.was_known && succeeds_it) || one.voter.incarnation == named.incarnation;
  };
  const size_t known_and_saved =
      seats([&](const Assent& one, const PeerInfo& named) { return one.is_saved && is_known(one, named); });
  const size_t wiped = of_any_kind - on_own_disk;
  // Two majorities of an even number share two voters, so one of those may have restarted.
  const bool with_one_restarted =
      voter_count() % 2 == 0 && known_and_saved >= majority() + wiped && unrestarted + 1 >= majority();
  // All voters together miss nothing that was saved, and every later quorum meets one that has saved this and kept it.
  const bool with_unsaved = seats(is_known) == voter_count() && wiped <= wiped_allowed &&
                            known_and_saved > kForgetfulVoters + voter_count() - recovery_quorum;
  return with_one_restarted || with_unsaved;
}

bool Config::is_recovered_by(std::span<const DiskRead> read) const {
  return std::ranges::all_of(history, [&](const DiskSet& set) {
    std::set<size_t> disks;
    bool any_unwiped = false;
    for (const auto& [peer, intact] : read) {
      if (intact && std::ranges::count(set, peer.incarnation, &PeerInfo::incarnation) > 0) {
        return true;
      }
      if (const std::optional<size_t> disk = answers_for(peer, set, std::identity())) {
        disks.insert(*disk);
        any_unwiped |= set[*disk].id == peer.id;
      }
    }
    return any_unwiped && disks.size() >= std::min(kMinCopies, set.size());
  });
}

void Config::record_holders() {
  DiskSet holders = peers(Role::serving);
  if (holders.size() >= kMinCopies) {
    history = {holders};
    history_since = epoch;
    return;
  }
  std::ranges::copy(peers(Role::filling), std::back_inserter(holders));
  // What is saved at all of a larger set is also saved at all of a smaller one inside it.
  if (takes_writes() && std::ranges::none_of(history, [&](const DiskSet& set) { return includes(holders, set); })) {
    history.push_back(holders);
  }
}

wire::DiskSet to_wire(const std::vector<PeerInfo>& peers) {
  wire::DiskSet out;
  for (const PeerInfo& peer : peers) {
    *out.add_peers() = to_wire(peer);
  }
  return out;
}

std::vector<PeerInfo> peers_of(const wire::DiskSet& peers) {
  std::vector<PeerInfo> out;
  for (const wire::Peer& peer : peers.peers()) {
    out.push_back(from_wire(peer));
  }
  return out;
}

void Config::unname_earlier_runs() {
  for (PeerInfo& listed : history | std::views::join) {
    const auto is_another_run = [&](const Member& member) {
      return member.holds() && member.peer.id == listed.id && member.peer.incarnation != listed.incarnation;
    };
    if (std::ranges::any_of(members, is_another_run)) {
      listed.incarnation = Incarnation::unknown;
    }
  }
}

wire::Times to_wire(const Config::Times& times) {
  wire::Times out;
  out.set_told(times.told.count());
  out.set_promised_until(times.promised_until.count());
  out.set_fence(times.fence.count());
  for (const auto& [holder, end] : times.drops) {
    wire::Times::Drop& drop = *out.add_drops();
    drop.set_holder(static_cast<uint64_t>(holder));
    drop.set_end(end.count());
  }
  return out;
}

Config::Times from_wire(const wire::Times& times) {
  Config::Times out{.told = Duration(times.told()),
                    .promised_until = Duration(times.promised_until()),
                    .fence = Duration(times.fence())};
  for (const wire::Times::Drop& drop : times.drops()) {
    out.drops.emplace_back(Incarnation{drop.holder()}, Duration(drop.end()));
  }
  return out;
}

wire::Config to_wire(const Config& config) {
  wire::Config out;
  *out.mutable_range() = to_wire(config.range);
  out.set_epoch(config.epoch);
  for (const Member& member : config.members) {
    wire::Member& added = *out.add_members();
    *added.mutable_peer() = to_wire(member.peer);
    added.set_role(static_cast<uint32_t>(member.role));
    added.set_admitted(member.admitted);
    added.set_votes(member.votes);
    added.set_retiring(member.retiring);
    added.set_suspended(member.suspended);
    added.set_suspensions(member.suspensions);
    added.set_stands_in(member.stands_in);
  }
  for (const DiskSet& set : config.history) {
    *out.add_history() = to_wire(set);
  }
  out.set_history_since(config.history_since);
  out.set_extra_holders(config.extra_holders);
  out.set_unanimous(config.unanimous);
  out.set_split_in(config.split_in);
  out.set_halves_take_turns(config.halves_take_turns);
  for (const auto& [one, other] : config.never_together) {
    out.add_never_together(static_cast<uint64_t>(one));
    out.add_never_together(static_cast<uint64_t>(other));
  }
  for (const PeerId peer : config.steady_peers) {
    out.add_steady_peers(static_cast<uint64_t>(peer));
  }
  out.set_knows_floor(!config.predates_floor);
  out.set_rebuild(config.rebuild);
  out.set_planned_at(config.planned_at);
  for (const PeerInfo& peer : config.former_holders) {
    *out.add_former_holders() = to_wire(peer);
  }
  out.set_replaced_at(config.replaced_at);
  *out.mutable_times() = to_wire(config.times);
  return out;
}

Config from_wire(const wire::Config& config) {
  Config out{.range = from_wire(config.range()),
             .epoch = config.epoch(),
             .history_since = config.history_since(),
             .extra_holders = config.extra_holders(),
             .unanimous = config.unanimous(),
             .split_in = config.split_in(),
             .halves_take_turns = config.halves_take_turns(),
             .predates_floor = !config.knows_floor(),
             .rebuild = config.rebuild(),
             .planned_at = config.planned_at(),
             .replaced_at = config.replaced_at(),
             .times = from_wire(config.times())};
  for (const wire::Member& member : config.members()) {
    out.members.push_back({from_wire(member.peer()), static_cast<Role>(member.role()), member.admitted(),
                           member.votes(), member.retiring(), member.suspended(), member.suspensions(),
                           member.stands_in()});
  }
  for (const wire::DiskSet& set : config.history()) {
    out.history.push_back(peers_of(set));
  }
  for (int i = 0; i + 1 < config.never_together_size(); i += 2) {
    out.never_together.emplace_back(PeerId{config.never_together(i)}, PeerId{config.never_together(i + 1)});
  }
  for (const uint64_t peer : config.steady_peers()) {
    out.steady_peers.push_back(PeerId{peer});
  }
  for (const wire::Peer& peer : config.former_holders()) {
    out.former_holders.push_back(from_wire(peer));
  }
  return out;
}

bool add_to_page(const Config& config, wire::Configs& page) {
  if (page.configs_size() >= kPageConfigs || page.ByteSizeLong() >= kPageBytes) {
    return false;
  }
  *page.add_configs() = to_wire(config);
  return true;
}

wire::RangeEpoch range_epoch(const Config& config) {
  wire::RangeEpoch out;
  *out.mutable_range() = to_wire(config.range);
  out.set_epoch(config.epoch);
  return out;
}

wire::Successors as_value(const Config& successor) {
  wire::Successors value;
  *value.add_configs() = to_wire(successor);
  return value;
}

bool keeps_holding(const wire::Successors& value, Incarnation holder) {
  const auto is_holder = [holder](const wire::Member& member) {
    return Incarnation{member.peer().incarnation()} == holder && static_cast<Role>(member.role()) != Role::witness;
  };
  return std::ranges::all_of(value.configs(),
                             [&](const wire::Config& next) { return std::ranges::any_of(next.members(), is_holder); });
}

}  // namespace mosaic::dht
