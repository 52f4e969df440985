#include "dht/consensus/acceptor.h"

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// How long a proposer is left undisturbed after each of its steps.
constexpr Duration kProposerGrace = 600ms;

bool keeps_holding(const wire::Successors& value, Incarnation holder) {
  return std::ranges::all_of(value.configs(), [&](const wire::Config& successor) {
    const Config config = from_wire(successor);
    const std::optional<size_t> place = config.place_of(holder);
    return place && config.members[*place].holds();
  });
}

}  // namespace

Acceptor::Acceptor(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.answer<wire::Proposal>(
      method::kPropose, tasks_,
      [this](transport::Contact /*from*/, wire::Proposal proposal) { return vote(std::move(proposal)); });
}

Time Acceptor::withhold_leases(Replica& replica, const wire::Successors& value) {
  Time free_at{};
  std::vector<Tie*> dropped;
  for (size_t i = 0; i < replica.config.members.size(); ++i) {
    const Member& member = replica.config.members[i];
    const Incarnation run = member.peer.incarnation;
    // A filling holder answers nothing, whatever its lease.
    if (member.role == Role::serving && run != Incarnation{value.resigned()} && !keeps_holding(value, run)) {
      dropped.push_back(&replica.ties[i]);
      free_at = std::max(free_at, replica.ties[i].promised_until);
    }
  }
  // All wait for the last of them, or two live holders would renew in turn for ever.
  for (Tie* tie : dropped) {
    tie->withheld_until = free_at + kProposerGrace;
  }
  return free_at;
}

Task<wire::Vote> Acceptor::vote(wire::Proposal proposal) {
  wire::Vote vote;
  *vote.mutable_voter() = to_wire(context_.self);
  const Config current = from_wire(proposal.current());
  const Ballot ballot = from_wire(proposal.ballot());
  replicas_.adopt(current);

  Replica* replica = nullptr;
  while (true) {
    replica = replicas_.at(current);
    if (replica == nullptr) {
      replicas_.answer_mismatch(current.range, current.epoch, *vote.mutable_newer());
      co_return vote;
    }
    if (ballot < replica->promised) {
      *vote.mutable_promised() = to_wire(replica->promised);
      co_return vote;
    }
    const Time now = context_.now();
    const Time free_at = proposal.has_value() ? std::max(now, withhold_leases(*replica, proposal.value())) : now;
    if (ballot.incarnation != context_.self.incarnation) {
      replica->contested_until = free_at + context_.runtime.random.jitter(kProposerGrace);
    }
    if (free_at == now) {
      break;
    }
    co_await Sleep(context_.clock(), free_at - now);
  }

  if (std::ranges::count(proposal.recruits(), static_cast<uint64_t>(context_.self.id)) > 0) {
    if (context_.leaving) {
      co_return vote;
    }
    replica->consented = true;
  }
  replica->promised = ballot;
  if (proposal.has_value()) {
    replica->accepted_ballot = ballot;
    replica->accepted = proposal.value();
  } else if (replica->accepted) {
    *vote.mutable_accepted_ballot() = to_wire(replica->accepted_ballot);
    *vote.mutable_accepted() = *replica->accepted;
  }
  replicas_.save(*replica);
  const Time began = context_.now();
  ++replica->votes_syncing;
  vote.set_granted(co_await context_.store.sync());
  replica = replicas_.at(current);
  if (replica != nullptr) {
    --replica->votes_syncing;
    // The proposer also waits for other disks, which may well be as slow as this one.
    replica->contested_until += ballot.incarnation != context_.self.incarnation ? 2 * (context_.now() - began) : 0s;
  }
  co_return vote;
}

}  // namespace mosaic::dht
