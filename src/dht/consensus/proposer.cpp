#include "dht/consensus/proposer.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"
#include "dht/wire_time.h"

namespace mosaic::dht {
namespace {

constexpr Duration kUnwillingFor = 10s;

bool is_assent(const wire::Vote& vote) { return vote.granted() || vote.unsaved(); }

bool has_quorum(const Config& config, const std::vector<wire::Vote>& votes, const std::vector<PeerInfo>& known) {
  std::vector<Assent> assents;
  for (const wire::Vote& vote : votes | std::views::filter(is_assent)) {
    const PeerInfo voter = from_wire(vote.voter());
    assents.push_back({voter, vote.granted(), std::ranges::count(known, voter.incarnation, &PeerInfo::incarnation) > 0,
                       Incarnation{vote.closed_by()}});
  }
  return config.is_settled_by(assents);
}

std::vector<PeerInfo> members_of(const Config& config) {
  std::vector<PeerInfo> peers;
  std::ranges::transform(config.members, std::back_inserter(peers), &Member::peer);
  return peers;
}

// The peers that `value` names, and that answer for no member yet.
std::vector<PeerInfo> recruits_of(const Config& current, const wire::Successors& value) {
  std::vector<PeerInfo> recruits;
  for (const wire::Config& successor : value.configs()) {
    std::ranges::copy_if(members_of(from_wire(successor)), std::back_inserter(recruits),
                         [&](const PeerInfo& peer) { return !current.seat_of(peer); });
  }
  return recruits;
}

bool has_voted(const PeerInfo& peer, const std::vector<wire::Vote>& votes) {
  return std::ranges::any_of(votes, [&](const wire::Vote& vote) { return from_wire(vote.voter()).id == peer.id; });
}

bool has_granted(const PeerInfo& peer, const std::vector<wire::Vote>& votes) {
  return std::ranges::any_of(
      votes, [&](const wire::Vote& vote) { return vote.granted() && from_wire(vote.voter()).id == peer.id; });
}

bool has_run_voted(const PeerInfo& run, const std::vector<wire::Vote>& votes) {
  return std::ranges::any_of(votes, [&](const wire::Vote& vote) { return from_wire(vote.voter()) == run; });
}

// If not, all peers may have been restored from a backup.
bool is_half_unrestarted(const Config& config, const std::vector<wire::Vote>& votes) {
  return std::cmp_greater_equal(
      std::ranges::count_if(config.members,
                            [&](const Member& member) { return member.votes && has_run_voted(member.peer, votes); }),
      (config.voter_count() + 1) / 2);
}

}  // namespace

Config::Times times_after(const Config& current, const std::vector<wire::Vote>& votes, bool ends_a_lease) {
  Config::Times times{.decided_at = current.times.decided_at + (ends_a_lease ? kLease : 0s)};
  Duration latest_horizon{};
  size_t unrestarted = 0;
  for (const wire::Vote& vote : votes) {
    const std::optional<size_t> place = current.place_of(Incarnation{vote.voter().incarnation()});
    Duration& latest = place ? times.decided_at : latest_horizon;
    latest = std::max(latest, Duration(vote.time()));
    unrestarted += place && current.members[*place].votes ? 1 : 0;
  }
  // A horizon makes the time leap, so it counts only if a majority may have promised what no other vote remembers.
  if (unrestarted + current.majority() <= current.voter_count()) {
    times.decided_at = std::max(times.decided_at, latest_horizon - (ends_a_lease ? 0s : kLease));
  }
  times.fence = ends_a_lease ? times.decided_at : current.times.fence;
  return times;
}

bool Proposer::is_unwilling(PeerId peer) const {
  const auto found = unwilling_until_.find(peer);
  return found != unwilling_until_.end() && context_.now() < found->second;
}

bool Proposer::all_consented(const std::vector<PeerInfo>& recruits, const std::vector<wire::Vote>& assents) {
  const Time now = context_.now();
  std::erase_if(unwilling_until_, [&](const auto& entry) { return entry.second <= now; });
  bool all = true;
  for (const PeerInfo& recruit : recruits) {
    if (!has_granted(recruit, assents)) {
      unwilling_until_[recruit.id] = now + kUnwillingFor;
      all = false;
    }
  }
  return all;
}

Task<std::optional<std::vector<wire::Vote>>> Proposer::run_phase(Config current, wire::Proposal proposal,
                                                                 std::vector<PeerInfo> known,
                                                                 std::vector<PeerInfo> recruits, Duration timeout) {
  std::vector<PeerInfo> asked = members_of(current);
  for (const PeerInfo& recruit : recruits) {
    asked.push_back(recruit);
    proposal.add_recruits(static_cast<uint64_t>(recruit.id));
  }
  const auto is_over = [&](const std::vector<wire::Vote>& so_far) {
    return so_far.back().has_promised() || so_far.back().has_newer() ||
           (has_quorum(current, so_far, known) &&
            std::ranges::all_of(recruits, [&](const PeerInfo& recruit) { return has_voted(recruit, so_far); }));
  };
  std::vector<wire::Vote> votes = co_await gather<wire::Vote>(context_, replicas_.contacts(asked), method::kPropose,
                                                              proposal.SerializeAsString(), timeout, is_over);
  for (const wire::Vote& vote : votes) {
    replicas_.adopt(vote.newer());
    highest_round_ = std::max(highest_round_, vote.promised().round());
  }
  // Then the recruits were not waited for, and their silence is not held against them.
  const bool outbid = !recruits.empty() && std::ranges::any_of(votes, &wire::Vote::has_promised);
  if (replicas_.at(current) == nullptr || !has_quorum(current, votes, known) || outbid) {
    co_return std::nullopt;
  }
  std::erase_if(votes, std::not_fn(is_assent));
  co_return votes;
}

struct Proposer::SecondPhase {
  Config current;
  wire::Proposal proposal;
  std::vector<PeerInfo> known;
  Duration patience;
  Promise<std::optional<Config::Times>> accepted;
};

Task<std::optional<Config::Times>> Proposer::run_second_phase(Config current, wire::Proposal proposal,
                                                              std::vector<PeerInfo> known, Duration patience) {
  const Replica* own = replicas_.at(current);
  if (own == nullptr) {
    co_return std::nullopt;
  }
  if (own->resigned()) {
    proposal.add_resigned(static_cast<uint64_t>(context_.self.incarnation));
  }
  SecondPhase phase{std::move(current), std::move(proposal), std::move(known), patience,
                    Promise<std::optional<Config::Times>>(context_.clock())};
  TaskScope tries;
  tries.spawn(ask_to_accept(&phase));
  for (const size_t holder : own->leases_ended_by(phase.proposal)) {
    tries.spawn(ask_again_once_resigned(&phase, phase.current.members[holder].peer));
  }
  co_return co_await phase.accepted.future();
}

Task<> Proposer::ask_to_accept(SecondPhase* phase) {
  if (Replica* own = replicas_.at(phase->current)) {
    const Time now = context_.now();
    phase->proposal.set_wait_ms(to_wire_ms(own->withhold_leases(phase->proposal, now) - now));
  }
  const auto votes = co_await run_phase(phase->current, phase->proposal, phase->known, {}, kLease + phase->patience);
  const Replica* own = replicas_.at(phase->current);
  phase->accepted.set(
      votes && own != nullptr
          ? std::optional(times_after(phase->current, *votes, !own->leases_ended_by(phase->proposal).empty()))
          : std::nullopt);
}

Task<> Proposer::ask_again_once_resigned(SecondPhase* phase, PeerInfo holder) {
  co_await resignations_.request(holder, phase->current, context_.now() + (phase->proposal.wait_ms() * 1ms));
  phase->proposal.add_resigned(static_cast<uint64_t>(holder.incarnation));
  co_await ask_to_accept(phase);
}

Task<std::optional<wire::Successors>> Proposer::propose(Config current, std::optional<wire::Successors> value,
                                                        std::vector<PeerInfo> known, Duration patience) {
  const Replica* replica = replicas_.at(current);
  if (replica == nullptr) {
    co_return std::nullopt;
  }
  highest_round_ = std::max(highest_round_, replica->promised().round) + 1;
  wire::Proposal proposal;
  *proposal.mutable_current() = to_wire(current);
  *proposal.mutable_ballot() = to_wire(Ballot{highest_round_, context_.self.incarnation});

  const std::vector<PeerInfo> recruits = recruits_of(current, value.value_or(wire::Successors()));
  const auto promises = co_await run_phase(current, proposal, known, recruits, patience);
  if (!promises) {
    co_return std::nullopt;
  }
  const wire::Vote& latest = *std::ranges::max_element(
      *promises, {}, [](const wire::Vote& vote) { return from_wire(vote.accepted_ballot()); });
  const bool is_own = !latest.has_accepted();
  if (is_own && !(value && all_consented(recruits, *promises))) {
    co_return std::nullopt;
  }
  *proposal.mutable_value() = is_own ? *value : latest.accepted();
  // A rebuilt range names the runs that were there, which may all have restarted.
  if (is_own && current.range.contains(Lineage::kAnchor) &&
      (current.is_rebuilt() || !is_half_unrestarted(current, *promises))) {
    *proposal.mutable_value()->mutable_mark() = replicas_.lineage().draw_mark();
  }
  const std::optional<Config::Times> times = co_await run_second_phase(current, proposal, known, patience);
  if (!times) {
    co_return std::nullopt;
  }
  for (wire::Config& successor : *proposal.mutable_value()->mutable_configs()) {
    successor.set_decided_at(times->decided_at.count());
    successor.set_fence(context_.fences.is_told(times->fence) ? 0 : times->fence.count());
  }

  ++epochs_decided_;
  replicas_.lineage().add(proposal.value().mark());
  wire::Configs decided;
  *decided.mutable_configs() = proposal.value().configs();
  std::vector<PeerInfo> former = members_of(current);
  std::ranges::copy(recruits, std::back_inserter(former));
  for (const DiskSet& set : current.history) {
    std::ranges::copy(set, std::back_inserter(former));
  }
  replicas_.announce(decided, std::move(former));
  co_return proposal.value();
}

}  // namespace mosaic::dht
