#include "dht/epochs/acceptor.h"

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

Acceptor::Acceptor(Context& context, Seats& seats) : context_(context), seats_(seats) {
  context_.rpc.answer<wire::Proposal>(
      method::kPropose, tasks_,
      [this](transport::Contact /*from*/, wire::Proposal proposal) { return vote(std::move(proposal)); });
}

Time Acceptor::withhold_leases(Seat& seat, const wire::Successors& value) {
  Time free_at{};
  std::vector<Tie*> dropped;
  for (size_t i = 0; i < seat.config.members.size(); ++i) {
    const Member& member = seat.config.members[i];
    const Incarnation run = member.peer.incarnation;
    if (member.holds() && run != Incarnation{value.resigned()} && !keeps_holding(value, run)) {
      dropped.push_back(&seat.ties[i]);
      free_at = std::max(free_at, seat.ties[i].promised_until);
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
  seats_.adopt(current);

  Seat* seat = nullptr;
  while (true) {
    seat = seats_.at(current);
    if (seat == nullptr) {
      seats_.answer_mismatch(current.range, current.epoch, *vote.mutable_newer());
      co_return vote;
    }
    if (ballot < seat->promised) {
      *vote.mutable_promised() = to_wire(seat->promised);
      co_return vote;
    }
    const Time now = context_.now();
    const Time free_at = proposal.has_value() ? std::max(now, withhold_leases(*seat, proposal.value())) : now;
    if (ballot.incarnation != context_.self.incarnation) {
      seat->contested_until = free_at + context_.congestion.with_sync(context_.runtime.random.jitter(kProposerGrace));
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
    seat->consented = true;
  }
  seat->promised = ballot;
  if (proposal.has_value()) {
    seat->accepted_ballot = ballot;
    seat->accepted = proposal.value();
  } else if (seat->accepted) {
    *vote.mutable_accepted_ballot() = to_wire(seat->accepted_ballot);
    *vote.mutable_accepted() = *seat->accepted;
  }
  seats_.save(*seat);
  vote.set_granted(co_await context_.timed_sync());
  co_return vote;
}

}  // namespace mosaic::dht
