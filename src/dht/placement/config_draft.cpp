#include "dht/placement/config_draft.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "dht/common_wire.h"
#include "dht/entry.h"

namespace mosaic::dht {
namespace {

// The candidate with the lowest rank, of those that have one.
template <typename Rank>
const Candidate* lowest(std::span<const Candidate> candidates, Rank rank) {
  const Candidate* best = nullptr;
  decltype(rank(candidates.front())) best_rank;
  for (const Candidate& candidate : candidates) {
    if (const auto ranked = rank(candidate); ranked && (!best_rank || *ranked < *best_rank)) {
      best = &candidate;
      best_rank = ranked;
    }
  }
  return best;
}

std::vector<PeerInfo> with(std::vector<PeerInfo> peers, const PeerInfo& further) {
  peers.push_back(further);
  return peers;
}

}  // namespace

template <typename Test>
std::vector<PeerInfo> ConfigDraft::peers_if(Test test) const {
  std::vector<PeerInfo> peers;
  for (const Slot& slot : slots_) {
    if (std::invoke(test, slot)) {
      peers.push_back(slot.peer);
    }
  }
  return peers;
}

ConfigDraft::ConfigDraft(const Config& current, Landscape network, size_t peers)
    : current_(current),
      network_(std::move(network)),
      peers_(peers),
      epoch_(current.epoch + 1),
      extra_holders_(current.extra_holders) {
  for (const Member& member : current.members) {
    slots_.push_back({member, member.suspended && !member.votes ? std::optional(Absence::brief) : std::nullopt});
  }
}

Config ConfigDraft::found(Range range, std::span<const Candidate> candidates, const Landscape& network) {
  ConfigDraft draft(Config{.range = range, .epoch = kFirstEpoch - 1}, network);
  draft.recruit(candidates);
  for (size_t member = 0; member < draft.slots_.size(); ++member) {
    draft.promote(member);
  }
  return *draft.finish();
}

void ConfigDraft::locate(const PeerTable& peers) {
  for (Slot& slot : slots_) {
    slot.peer = peers.located(slot.peer);
  }
}

void ConfigDraft::readmit(size_t member, const PeerInfo& run) {
  slots_[member].peer = run;
  slots_[member].suspensions = 0;
  slots_[member].retiring = false;
  refill(member);
  take_back(member);
}

void ConfigDraft::refill(size_t member) {
  if (Slot& slot = slots_[member]; slot.holds()) {
    slot.role = Role::filling;
    slot.admitted = epoch_;
  }
}

void ConfigDraft::promote(size_t member) {
  if (Slot& slot = slots_[member]; slot.holds()) {
    slot.role = Role::serving;
    slot.stands_in = false;
  }
}

void ConfigDraft::suspend(size_t member, bool is_relapse) {
  Slot& slot = slots_[member];
  slot.suspend(is_relapse);
  slot.awaited = slot.suspended;
}

bool ConfigDraft::wants_back(size_t member) const {
  return slots_[member].suspended && (staying_holders() < wanted_holders() || is_widened_by(slots_[member].peer));
}

void ConfigDraft::take_back(size_t member) {
  if (wants_back(member)) {
    add_holder(slots_[member].peer);
    retire_surplus();
  }
}

void ConfigDraft::take_back_for_newcomer(size_t member) {
  const auto recruited_in = [](const Slot& slot) {
    return slot.stays_as_holder() && slot.suspensions == 0 ? slot.admitted : 0;
  };
  Slot& newest = *std::ranges::max_element(slots_, {}, recruited_in);
  const auto spread_instead_of = [&](const Slot& slot) {
    return network_.spread_of(with(staying(&slot), slots_[member].peer));
  };
  const bool is_best_to_go =
      spread_instead_of(newest) >= network_.spread_of(staying()) && std::ranges::all_of(slots_, [&](const Slot& slot) {
        return !slot.stays_as_holder() || spread_instead_of(newest) >= spread_instead_of(slot);
      });
  if (slots_[member].suspended && staying_holders() == wanted_holders() &&
      recruited_in(newest) > slots_.front().admitted && is_best_to_go) {
    newest.retiring = true;
  }
  take_back(member);
}

void ConfigDraft::take_back_if_needed(size_t member) {
  const PeerInfo& peer = slots_[member].peer;
  if (staying_holders() < kMinCopies || (is_confined() && holders_on(peer.machine) == 0) ||
      (is_in_one_region() && !are_in_one_region(with(staying(), peer)))) {
    take_back(member);
  }
}

void ConfigDraft::make_up_three_with(size_t member) {
  if (const Slot& slot = slots_[member]; !slot.holds() && !slot.absence && holder_count() < kMinCopies) {
    add_holder(slot.peer);
  }
}

void ConfigDraft::hear_of_floor(size_t member, const wire::SurveyReply& reply) {
  // A peer may find these out as it runs.
  slots_[member].peer.is_part_time = reply.peer().is_part_time();
  slots_[member].peer.area = reply.peer().area();
  floor_.hear(reply);
}

void ConfigDraft::dismiss(size_t member, Absence absence) {
  release(member);
  Slot& slot = slots_[member];
  slot.absence = absence;
  slot.suspended &= absence == Absence::brief;
  slot.awaited &= absence == Absence::brief;
}

void ConfigDraft::retire(size_t member, bool retiring) { slots_[member].retiring = retiring && slots_[member].holds(); }

void ConfigDraft::hand_over(const std::vector<PeerInfo>& team) {
  for (size_t member = 0; member < slots_.size(); ++member) {
    retire(member, std::ranges::count(team, slots_[member].peer.id, &PeerInfo::id) == 0);
  }
  std::vector<Candidate> candidates;
  std::ranges::transform(team, std::back_inserter(candidates), [](const PeerInfo& peer) { return Candidate{peer}; });
  recruit(candidates);
}

void ConfigDraft::set_extra_holders(size_t count) {
  extra_holders_ = count;
  retire_surplus();
}

void ConfigDraft::retire_surplus() {
  const auto dispensability = [this](const Slot& slot) {
    return std::tuple(slot.stays_as_holder(), network_.spread_of(staying(&slot)), holders_on(slot.peer.machine),
                      holders_in(slot.peer.area), &slot - slots_.data());
  };
  while (has_surplus()) {
    std::ranges::max_element(slots_, {}, dispensability)->retiring = true;
  }
}

const ConfigDraft::Slot* ConfigDraft::slot_of(PeerId id) const {
  const auto found = std::ranges::find(slots_, id, [](const Slot& slot) { return slot.peer.id; });
  return found == slots_.end() ? nullptr : &*found;
}

bool ConfigDraft::takes_over_address(const PeerInfo& peer) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return !slot.absence && slot.peer.address == peer.address && slot.peer.id != peer.id;
  });
}

size_t ConfigDraft::present_on(uint32_t machine, PeerId besides) const {
  return std::ranges::count_if(slots_, [&](const Slot& slot) {
    return slot.stays() && slot.peer.machine == machine && slot.peer.id != besides;
  });
}

size_t ConfigDraft::holders_on(uint32_t machine) const {
  return std::ranges::count_if(
      slots_, [&](const Slot& slot) { return slot.stays_as_holder() && slot.peer.machine == machine; });
}

size_t ConfigDraft::holders_in(uint32_t area) const {
  return std::ranges::count_if(slots_,
                               [&](const Slot& slot) { return slot.stays_as_holder() && slot.peer.area == area; });
}

size_t ConfigDraft::present_count() const {
  return std::ranges::count_if(slots_, [](const Slot& slot) { return !slot.absence; });
}

size_t ConfigDraft::staying_holders() const { return std::ranges::count_if(slots_, &Slot::stays_as_holder); }

size_t ConfigDraft::holder_count() const { return std::ranges::count_if(slots_, &Slot::holds); }

std::vector<PeerInfo> ConfigDraft::staying(const Slot* besides) const {
  return peers_if([&](const Slot& slot) { return slot.stays_as_holder() && &slot != besides; });
}

bool ConfigDraft::are_confined(const std::vector<PeerInfo>& holders) const {
  return (current_.needs_two_machines() || network_.guards_against(Hazard::machine)) &&
         network_.spread_of(holders).machines == 1;
}

bool ConfigDraft::are_in_one_region(const std::vector<PeerInfo>& holders) const {
  return !holders.empty() && std::ranges::any_of(kRegionalHazards, [&](Hazard hazard) {
    return network_.guards_against(hazard) && stopped_with(hazard, holders.front(), holders) == holders.size();
  });
}

bool ConfigDraft::is_last_elsewhere(size_t member) const {
  const Slot& one = slots_[member];
  const std::vector<PeerInfo> others =
      peers_if([&](const Slot& slot) { return slot.role >= one.role && &slot != &one; });
  return one.holds() && are_confined(others) && others.front().machine != one.peer.machine;
}

bool ConfigDraft::is_writable() const {
  const std::vector<PeerInfo> holders = peers_if(&Slot::holds);
  return std::ranges::count(slots_, Role::serving, &Slot::role) > 0 && holders.size() >= kMinCopies &&
         !are_confined(holders);
}

bool ConfigDraft::lacks_holders() const {
  return staying_holders() < kMinCopies ||
         staying_holders() + std::ranges::count_if(slots_, &Slot::awaited) < wanted_holders();
}

size_t ConfigDraft::serving_besides(size_t member, bool count_retiring) const {
  return std::ranges::count_if(slots_, [&](const Slot& slot) {
    return &slot != &slots_[member] && slot.role == Role::serving && (count_retiring || !slot.retiring);
  });
}

bool ConfigDraft::any_filling() const { return std::ranges::count(slots_, Role::filling, &Slot::role) > 0; }

bool ConfigDraft::awaits_fill() const {
  return std::ranges::any_of(slots_, [this](const Slot& slot) {
    return slot.role == Role::filling && !is_last_elsewhere(static_cast<size_t>(&slot - slots_.data()));
  });
}

bool ConfigDraft::has_crowded_machine() const {
  return extra_holders_ == 0 && std::ranges::any_of(slots_, [this](const Slot& slot) {
           return !slot.retiring && present_on(slot.peer.machine, slot.peer.id) > 0;
         });
}

ConfigDraft::Cover ConfigDraft::cover(const PeerInfo* recruit) const {
  std::vector<Slot> slots;
  std::ranges::copy_if(slots_, std::back_inserter(slots), &Slot::stays);
  if (recruit != nullptr) {
    slots.push_back({{.peer = *recruit}});
  }
  const std::vector<bool> votes = slots.size() > kVoters ? deal_votes(slots, kVoters) : std::vector(slots.size(), true);
  Cover counted{};
  std::vector<PeerInfo> voters;
  for (size_t member = 0; member < slots.size(); ++member) {
    if (votes[member]) {
      for (const Hazard hazard : kHazards) {
        counted.at(static_cast<size_t>(hazard)) +=
            network_.would_tip(hazard, slots[member].peer, voters, kMostVotesTogether) ? 0 : 1;
      }
      voters.push_back(slots[member].peer);
    }
  }
  return counted;
}

bool ConfigDraft::leans_on_a_region() const {
  return std::ranges::any_of(kRegionalHazards, [this](Hazard hazard) {
    return network_.guards_against(hazard) && cover().at(static_cast<size_t>(hazard)) < kVoters;
  });
}

bool ConfigDraft::is_exposed() const {
  const size_t voters = std::min<size_t>(std::ranges::count_if(slots_, &Slot::stays), kVoters);
  return std::ranges::min(cover()) < voters || (voters < kVoters && leans_on_a_region());
}

bool ConfigDraft::lacks_steady_witnesses() const {
  const auto steady_among = [](const std::vector<PeerInfo>& peers) -> size_t {
    return std::ranges::count(peers, false, &PeerInfo::is_part_time);
  };
  const std::vector<PeerInfo> members = peers_if(&Slot::stays);
  const std::vector<PeerInfo> witnesses = peers_if([](const Slot& slot) { return slot.stays() && !slot.holds(); });
  return steady_among(members) < std::min(members.size(), (kVoters / 2) + 1) ||
         steady_among(witnesses) < std::min(witnesses.size(), kVoters - std::min(staying_holders(), kHolders));
}

bool ConfigDraft::lacks_members() const {
  return lacks_holders() || lacks_steady_witnesses() || present_count() < std::min(kVoters, peers_) ||
         has_crowded_machine() || is_exposed() || is_confined() || is_in_one_region() ||
         (staying_holders() >= wanted_holders() && network_.spread_of(staying()).falls_short_of(network_.widest()));
}

const Candidate* ConfigDraft::best_holder(std::span<const Candidate> candidates) const {
  using Rank = std::tuple<bool, bool, bool, size_t, bool, bool, bool, size_t, double, size_t>;
  const std::vector<PeerInfo> holders = staying();
  const bool must_be_elsewhere = holders.size() + 1 >= kMinCopies && is_in_one_region();
  const Spread spread = network_.spread_of(holders);
  const bool must_stay_up =
      spread.steady < kSteadyHolders && holders.size() + kSteadyHolders >= wanted_holders() + spread.steady;
  const bool lacks_region = spread.regions < network_.widest().regions;
  return lowest(candidates, [&, confined = is_confined()](const Candidate& candidate) -> std::optional<Rank> {
    const PeerInfo& peer = candidate.peer;
    const Slot* slot = slot_of(peer.id);
    if (!candidate.can_hold || takes_over_address(peer) ||
        (slot != nullptr && (slot->holds() || slot->suspended || slot->absence))) {
      return std::nullopt;
    }
    const size_t on_machine = holders_on(peer.machine);
    const size_t in_area = holders_in(peer.area);
    const bool adds_region = lacks_region && stopped_with(Hazard::region, peer, holders) == 0;
    const bool adds_area = in_area == 0 && network_.is_large_area(peer.area);
    return Rank(confined && on_machine > 0, must_be_elsewhere && are_in_one_region(with(holders, peer)), candidate.slow,
                on_machine, must_stay_up && peer.is_part_time, !adds_region, !adds_area,
                network_.fullness(peer.area, in_area, wanted_holders()), candidate.load,
                present_on(peer.machine, peer.id));
  });
}

const Candidate* ConfigDraft::best_witness(std::span<const Candidate> candidates) const {
  using Rank = std::tuple<Cover, bool, size_t, size_t, size_t>;
  const std::vector<PeerInfo> members = peers_if([](const Slot& /*any*/) { return true; });
  const bool may_be_exposed = members.size() < kVoters || is_exposed();
  return lowest(candidates, [&](const Candidate& candidate) -> std::optional<Rank> {
    const PeerInfo& peer = candidate.peer;
    if (slot_of(peer.id) != nullptr || takes_over_address(peer)) {
      return std::nullopt;
    }
    Cover uncovered = may_be_exposed ? cover(&peer) : Cover{};
    std::ranges::transform(uncovered, uncovered.begin(), [](size_t votes) { return kVoters - votes; });
    // Peers of small areas would otherwise vote in every range that they are near on the ring.
    const size_t in_area =
        network_.is_large_area(peer.area) ? stopped_with(Hazard::area, peer, members) : kMostVotesTogether - 1;
    return Rank(uncovered, peer.is_part_time, present_on(peer.machine, peer.id),
                network_.widest().regions > 1 ? stopped_with(Hazard::region, peer, members) : 0,
                network_.large_areas() > 1 ? in_area : 0);
  });
}

ConfigDraft::Slot& ConfigDraft::replica(const PeerInfo& peer) {
  if (const Slot* own = slot_of(peer.id)) {
    Slot& slot = slots_[own - slots_.data()];
    slot.peer = peer;
    return slot;
  }
  // Once the peer is a member in its own right, it no longer answers for the one formerly at its address.
  for (Slot& slot : slots_) {
    if (slot.absence && slot.peer.address == peer.address) {
      return slot = {{.peer = peer}};
    }
  }
  return slots_.emplace_back(Slot{{.peer = peer}});
}

void ConfigDraft::add_holder(const PeerInfo& peer) {
  Slot& slot = replica(peer);
  slot.role = Role::filling;
  slot.admitted = epoch_;
  slot.suspended = slot.awaited = false;
}

bool ConfigDraft::is_widened_by(const PeerInfo& peer) const {
  ConfigDraft moved = *this;
  moved.add_holder(peer);
  moved.retire_surplus();
  return network_.spread_of(moved.staying()) > network_.spread_of(staying());
}

void ConfigDraft::spread_out(std::span<const Candidate> candidates) {
  const Candidate* better = best_holder(candidates);
  // The best may bring an area only at the price of a region, and would be the best again next time.
  std::vector<Candidate> widening;
  if (better != nullptr && network_.large_areas() > 1 && !is_widened_by(better->peer) &&
      network_.spread_of(staying()).areas < network_.widest().areas) {
    std::ranges::copy_if(candidates, std::back_inserter(widening), [this](const Candidate& one) {
      return best_holder(std::span(&one, 1)) != nullptr && is_widened_by(one.peer);
    });
    better = best_holder(widening);
  }
  if (better != nullptr &&
      (is_confined() || (is_in_one_region() && staying_holders() < wanted_holders()) ||
       (!better->slow && !any_filling() && staying_holders() == wanted_holders())) &&
      is_widened_by(better->peer)) {
    add_holder(better->peer);
    retire_surplus();
  }
}

void ConfigDraft::recruit(std::span<const Candidate> candidates) {
  while (lacks_holders()) {
    const Candidate* chosen = best_holder(candidates);
    if (chosen == nullptr) {
      break;
    }
    add_holder(chosen->peer);
  }
  spread_out(candidates);
  while (const Candidate* chosen = best_witness(candidates)) {
    const size_t crowding = present_on(chosen->peer.machine, chosen->peer.id);
    const bool spreads_votes = present_count() == kVoters && std::ranges::any_of(slots_, [&](const Slot& slot) {
                                 return !slot.holds() && present_on(slot.peer.machine, slot.peer.id) > crowding;
                               });
    const bool evens_votes = is_exposed() && cover(&chosen->peer) > cover();
    const bool steadies_votes = !chosen->peer.is_part_time && lacks_steady_witnesses();
    if (present_count() >= kVoters && !spreads_votes && !steadies_votes && !evens_votes) {
      break;
    }
    replica(chosen->peer);
  }
}

void ConfigDraft::recruit_second_machine(std::vector<Candidate> candidates) {
  if (are_confined(peers_if(&Slot::holds))) {
    for (Candidate& candidate : candidates) {
      candidate.can_hold = true;
    }
    spread_out(candidates);
  }
}

size_t ConfigDraft::least_voters(Absence absence) const {
  // Three that must all agree would not outlive a death, whereas the silent ones may only be cut off.
  const bool may_be_needed = absence == Absence::lasting && present_count() <= kMinCopies;
  return absence == Absence::brief || may_be_needed ? kLeastVoters : kMinCopies;
}

std::vector<bool> ConfigDraft::choose_voters(bool has_floor) const {
  std::vector<bool> votes(slots_.size());
  // A silent voter of three hands its vote straight to a newcomer. Had it been one of four, the three that remain would
  // have to decide together ever after.
  if (is_of_three() && std::cmp_equal(std::ranges::count_if(slots_, &Slot::answers), kMinCopies)) {
    std::transform(slots_.begin(), slots_.end(), votes.begin(), std::mem_fn(&Slot::answers));
    return votes;
  }
  votes = deal_votes(slots_, kVoters);
  for (const Hazard hazard : kRegionalHazards) {
    // Among fewer peers there may be none to recruit, and then fewer voters outlive more deaths.
    if (network_.guards_against(hazard) && peers_ >= 2 * kVoters) {
      keep_even(hazard, votes);
    }
  }
  // One machine fails far more often than three at once. Without a floor, its operator means it to go on alone.
  if (has_floor && !outlast(Hazard::machine, voters_of(votes))) {
    std::vector<bool> fewer = deal_votes(slots_, kLeastVoters);
    const std::vector<PeerInfo> reliable = peers_if(
        [&](const Slot& slot) { return fewer[&slot - slots_.data()] && !slot.absence && !slot.peer.is_part_time; });
    if (reliable.size() == kLeastVoters && distinct(reliable, &PeerInfo::machine) >= kHolders) {
      votes = std::move(fewer);
    }
  }
  keep_quorum(votes);
  return votes;
}

std::vector<PeerInfo> ConfigDraft::voters_of(const std::vector<bool>& votes) const {
  return peers_if([&](const Slot& slot) { return votes[&slot - slots_.data()]; });
}

void ConfigDraft::keep_even(Hazard hazard, std::vector<bool>& votes) const {
  std::vector<bool> evened = votes;
  for (size_t member = 0; member < slots_.size() && !outlast(hazard, voters_of(evened)); ++member) {
    const std::vector<PeerInfo> voters = voters_of(evened);
    const auto votes_beside = [&](const Slot& slot) { return stopped_with(hazard, slot.peer, voters); };
    const Slot& absent = slots_[member];
    if (evened[member] || !absent.votes || !absent.absence || absent.absence > Absence::lasting ||
        votes_beside(absent) >= kMostVotesTogether) {
      continue;
    }
    evened[member] = true;
    if (voters.size() == kVoters) {
      const auto dispensability = [&](const Slot& slot) {
        return std::tuple(evened[&slot - slots_.data()] && !slot.absence, votes_beside(slot), !slot.holds(),
                          &slot - slots_.data());
      };
      evened[std::ranges::max_element(slots_, {}, dispensability) - slots_.begin()] = false;
    }
  }
  if (outlast(hazard, voters_of(evened))) {
    votes = std::move(evened);
  }
}

std::vector<bool> ConfigDraft::deal_votes(std::span<const Slot> slots, size_t count) const {
  std::vector<bool> votes(slots.size());
  std::vector<PeerInfo> voters;
  size_t voting_holders = 0;
  for (size_t chosen = 0; chosen < std::min(count, slots.size()); ++chosen) {
    // The first holders vote because their heartbeats then make up each other's majority.
    const auto rank = [&](const Slot& slot) {
      std::array<bool, kHazards.size()> makes_majority{};
      std::ranges::transform(kHazards, makes_majority.begin(), [&](Hazard hazard) {
        return network_.would_tip(hazard, slot.peer, voters,
                                  hazard == Hazard::machine ? count / 2 : kMostVotesTogether);
      });
      const bool core = slot.stays_as_holder() && voting_holders < kHolders;
      return std::tuple(bool{votes[&slot - slots.data()]}, slot.absence, makes_majority, !core, slot.holds(),
                        slot.peer.is_part_time, slot.suspended && !slot.votes,
                        stopped_with(Hazard::machine, slot.peer, voters));
    };
    const Slot& best = *std::ranges::min_element(slots, {}, rank);
    if (best.absence && chosen >= least_voters(*best.absence)) {
      break;
    }
    votes[&best - slots.data()] = true;
    voters.push_back(best.peer);
    voting_holders += best.stays_as_holder() ? 1 : 0;
  }
  return votes;
}

void ConfigDraft::keep_quorum(std::vector<bool>& votes) const {
  for (size_t member = 0; member < slots_.size(); ++member) {
    const auto voters = static_cast<size_t>(std::ranges::count(votes, true));
    std::vector<size_t> silent;
    for (size_t voter = 0; voter < slots_.size(); ++voter) {
      if (votes[voter] && !slots_[voter].answers) {
        silent.push_back(voter);
      }
    }
    if (!votes[member] && slots_[member].answers && voters - silent.size() < std::max(kMinCopies, (voters / 2) + 1)) {
      votes[member] = true;
      if (voters == kVoters) {
        votes[silent.back()] = false;
      }
    }
  }
}

bool ConfigDraft::must_be_unanimous(const std::vector<bool>& votes) const {
  bool misses_a_peer = current_.unanimous;
  for (size_t member = 0; member < slots_.size(); ++member) {
    misses_a_peer |= !votes[member] && slots_[member].absence != Absence::leaving;
  }
  return misses_a_peer && !is_of_three() && std::cmp_equal(std::ranges::count(votes, true), kMinCopies);
}

void ConfigDraft::put_successors_first(std::vector<Member>& members) const {
  const auto serving = std::span(members).first(std::ranges::count(members, Role::serving, &Member::role));
  const auto retiring = static_cast<size_t>(std::ranges::count_if(serving, &Member::retiring));
  if (retiring == 0 || serving.size() - retiring < wanted_holders()) {
    return;
  }
  const bool changes_team = retiring > 1 && serving.front().retiring;
  // The same peer then leads all of a team's ranges, whichever filled first.
  const std::vector<Member> before(serving.begin(), serving.end());
  std::ranges::sort(serving, {}, [&](const Member& member) {
    return std::tuple(member.retiring, changes_team ? member.peer.id : PeerId{}, std::ranges::find(before, member));
  });
}

std::optional<Config> ConfigDraft::finish() const {
  Config next = current_;
  next.members.clear();
  next.extra_holders = extra_holders_;
  SteadyPeers steady = floor_.steady_peers(current_, peers_if(&Slot::answers));
  next.steady_peers = std::move(steady.ids);
  next.never_together = std::move(steady.never_together);
  next.predates_floor = false;
  const std::vector<bool> votes = choose_voters(next.needs_two_machines());
  next.unanimous = must_be_unanimous(votes);
  const auto serves_on = [](const Slot& slot) { return slot.role == Role::serving && !slot.retiring; };
  const bool is_complete = std::cmp_greater_equal(std::ranges::count_if(slots_, serves_on), wanted_holders());
  // Serving holders come first and keep their order, so the first holder changes only when it must.
  for (const Role role : {Role::serving, Role::filling, Role::witness}) {
    for (size_t place = 0; place < slots_.size(); ++place) {
      Member member = static_cast<const Member&>(slots_[place]);
      member.votes = votes[place];
      member.suspended &= !is_complete || (slots_[place].awaited && wants_back(place));
      if (member.role == role && (member.holds() || member.votes || member.suspended)) {
        next.members.push_back(member);
      }
    }
  }
  put_successors_first(next.members);
  if (next == current_) {
    return std::nullopt;
  }
  next.epoch = epoch_;
  next.record_holders();
  return next;
}

}  // namespace mosaic::dht
