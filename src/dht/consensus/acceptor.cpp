#include "dht/consensus/acceptor.h"

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

constexpr Duration kLongestSync = 10s;

}  // namespace

Acceptor::Acceptor(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.answer<wire::Proposal>(
      method::kPropose, tasks_,
      [this](transport::Contact /*from*/, wire::Proposal proposal) { return vote(std::move(proposal)); });
}

Task<wire::Vote> Acceptor::vote(wire::Proposal proposal) {
  wire::Vote vote;
  *vote.mutable_voter() = to_wire(context_.self);
  const Config current = from_wire(proposal.current());
  const Ballot ballot = from_wire(proposal.ballot());
  const bool is_rival = ballot.incarnation != context_.self.incarnation;
  replicas_.adopt(current);

  const Time not_before = context_.now() + std::min<Duration>(proposal.wait_ms() * 1ms, kLease);
  Replica* replica = nullptr;
  while (true) {
    replica = replicas_.at(current);
    if (replica == nullptr) {
      replicas_.answer_mismatch(current.range, current.epoch, *vote.mutable_newer());
      co_return vote;
    }
    if (replicas_.lineage().is_invited() || replicas_.is_closed()) {
      co_return vote;
    }
    if (ballot < replica->promised()) {
      *vote.mutable_promised() = to_wire(replica->promised());
      co_return vote;
    }
    const Time now = context_.now();
    const Time free_at = proposal.has_value() ? replica->withhold_leases(proposal, std::max(now, not_before)) : now;
    if (is_rival) {
      replica->contest(free_at + context_.runtime.random.jitter(kProposerGrace));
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
    replica->consent();
  }
  replica->vote(proposal, vote);
  vote.set_closed_by(replica->place() ? 0 : context_.store.closed_by());
  // The wait above has taken the shared time past the ends that this run has promised any dropped holder.
  vote.set_time((replica->place() ? context_.rpc.shared_clock().now() : replicas_.horizon().of_earlier_runs()).count());
  replicas_.save(*replica);
  const Time began = context_.now();
  const Time contested_until = replica->contested_until();
  // The proposer waits for this sync, and for those of other disks that may well be as slow.
  replica->contest(is_rival ? began + kLongestSync : contested_until);
  vote.set_granted(co_await context_.store.sync());
  vote.set_unsaved(!vote.granted());
  replica = replicas_.at(current);
  if (is_rival && replica != nullptr && replica->contested_until() == began + kLongestSync) {
    replica->contest(contested_until + (2 * (context_.now() - began)));
  }
  co_return vote;
}

}  // namespace mosaic::dht
