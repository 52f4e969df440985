#include "dht/consensus/acceptor.h"

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/consensus/edit.h"

namespace mosaic::dht {
namespace {

constexpr Duration kLongestSync = 10s;

}  // namespace

Acceptor::Acceptor(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.answer<wire::Proposal>(
      method::kPropose, tasks_,
      [this](transport::Contact from, wire::Proposal proposal) { return vote(from, std::move(proposal)); });
}

Replica* Acceptor::open_to(const wire::Proposal& proposal, const wire::RangeEpoch& at, wire::Vote& vote) {
  Replica* replica = replicas_.at(from_wire(at.range()), at.epoch());
  if (replica == nullptr) {
    replicas_.answer_mismatch(from_wire(at.range()), at.epoch(), *vote.mutable_newer());
    return nullptr;
  }
  if (replicas_.lineage().is_invited() || replicas_.is_closed()) {
    return nullptr;
  }
  if (from_wire(proposal.ballot()) < replica->promised()) {
    *vote.mutable_promised() = to_wire(std::max(replica->promised(), from_wire(vote.promised())));
    return nullptr;
  }
  return replica;
}

Replica* Acceptor::vote_on_value(const wire::Proposal& proposal, wire::Vote& vote) {
  const Config current = from_wire(proposal.current());
  Replica* replica = open_to(proposal, range_epoch(current), vote);
  const bool is_recruit = std::ranges::count(proposal.recruits(), static_cast<uint64_t>(context_.self.id)) > 0;
  if (replica == nullptr || (is_recruit && context_.leaving)) {
    return nullptr;
  }
  if (is_recruit) {
    replica->consent();
  }
  proposal.has_value() ? replica->accept(proposal.ballot(), proposal.value(), vote)
                       : replica->promise_ballot(proposal.ballot(), vote);
  return replica;
}

Replica* Acceptor::vote_on_edit(const wire::Proposal& proposal, const wire::RangeEpoch& at, wire::Vote& vote) {
  Replica* replica = open_to(proposal, at, vote);
  if (replica == nullptr) {
    return nullptr;
  }
  if (!proposal.is_second_phase()) {
    // One vote has no room for the values of many ranges.
    if (replica->accepted()) {
      return nullptr;
    }
    replica->promise_ballot(proposal.ballot(), vote);
    return replica;
  }
  const std::optional<Config> next = edited(replica->config(), proposal.edit());
  if (!next) {
    return nullptr;
  }
  replica->accept(proposal.ballot(), as_value(*next), vote);
  return replica;
}

uint64_t Acceptor::room_to_stand_in() const {
  const bool is_suspended = std::ranges::any_of(replicas_.all(), [](const auto& entry) {
    return entry.second.place() && !entry.second.outdated() && entry.second.me()->suspended;
  });
  return is_suspended || context_.leaving || context_.store_is_failing() ? 0 : context_.store.room_bytes();
}

Task<wire::Vote> Acceptor::vote(transport::Contact from, wire::Proposal proposal) {
  if (!proposal.has_edit()) {
    co_await replicas_.settle(from, from_wire(proposal.current()));
  }
  wire::Vote vote;
  *vote.mutable_voter() = to_wire(context_.self);
  std::vector<Replica*> voted;
  for (const wire::RangeEpoch& at : proposal.edit().ranges()) {
    vote.add_is_for_range(voted.emplace_back(vote_on_edit(proposal, at, vote)) != nullptr);
  }
  proposal.has_edit() ? vote.set_room_to_stand_in(room_to_stand_in()) : voted.push_back(vote_on_value(proposal, vote));
  std::erase(voted, nullptr);
  if (voted.empty()) {
    co_return vote;
  }
  const bool is_named = std::ranges::all_of(voted, [](const Replica* replica) { return replica->me() != nullptr; });
  vote.set_closed_by(is_named ? 0 : context_.store.closed_by());
  vote.set_told(replicas_.juror().told().count());
  vote.set_horizon(is_named ? 0 : replicas_.horizon().of_earlier_runs().count());

  // The proposer waits for this sync, and for those of other disks that may well be as slow.
  const Time began = context_.now();
  const bool is_rival = from_wire(proposal.ballot()).incarnation != context_.self.incarnation;
  std::vector<std::pair<Range, Epoch>> contested;
  for (Replica* replica : voted) {
    replicas_.save(*replica);
    if (is_rival) {
      replica->contest(began + kLongestSync);
      contested.emplace_back(replica->config().range, replica->config().epoch);
    }
  }
  // A late holder's disk may be the trouble, and its word that it has resigned needs none.
  const bool is_own_suspension = proposal.edit().kind() == wire::Edit::SUSPEND &&
                                 Incarnation{proposal.edit().holder()} == context_.self.incarnation;
  vote.set_granted(!is_own_suspension && co_await context_.store.sync());
  vote.set_unsaved(!vote.granted());
  const Time free_at = began + context_.runtime.random.jitter(kProposerGrace) + (2 * (context_.now() - began));
  for (const auto& [range, epoch] : contested) {
    if (Replica* replica = replicas_.at(range, epoch);
        replica != nullptr && replica->contested_until() == began + kLongestSync) {
      replica->contest(free_at);
    }
  }
  co_return vote;
}

}  // namespace mosaic::dht
