#include "dht/epochs/proposer.h"

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

// Long enough for a sync on a busy disk.
constexpr Duration kVoteTimeout = 3s;

bool has_quorum(const Config& config, const std::vector<wire::Vote>& votes) {
  std::vector<PeerInfo> voters;
  for (const wire::Vote& vote : votes) {
    if (vote.granted()) {
      voters.push_back(from_wire(vote.voter()));
    }
  }
  return config.is_quorum(voters);
}

}  // namespace

Task<std::optional<std::vector<wire::Vote>>> Proposer::run_phase(Config current, wire::Proposal proposal,
                                                                 Duration timeout) {
  std::vector<wire::Vote> votes =
      co_await gather<wire::Vote>(context_, seats_.contacts(current), method::kPropose, proposal.SerializeAsString(),
                                  timeout, [&](const std::vector<wire::Vote>& so_far) {
                                    const wire::Vote& last = so_far.back();
                                    return last.has_promised() || last.has_newer() || has_quorum(current, so_far);
                                  });
  for (const wire::Vote& vote : votes) {
    seats_.adopt(vote.newer());
    highest_round_ = std::max(highest_round_, vote.promised().round());
  }
  if (seats_.at(current) == nullptr || !has_quorum(current, votes)) {
    co_return std::nullopt;
  }
  std::erase_if(votes, [](const wire::Vote& vote) { return !vote.granted(); });
  co_return votes;
}

Task<bool> Proposer::propose(Config current, std::optional<wire::Successors> value) {
  const Seat* seat = seats_.at(current);
  if (seat == nullptr) {
    co_return false;
  }
  highest_round_ = std::max(highest_round_, seat->promised.round) + 1;
  wire::Proposal proposal;
  *proposal.mutable_current() = to_wire(current);
  *proposal.mutable_ballot() = to_wire(Ballot{highest_round_, context_.self.incarnation});

  const auto promises = co_await run_phase(current, proposal, kVoteTimeout);
  if (!promises) {
    co_return false;
  }
  const wire::Vote& latest = *std::ranges::max_element(
      *promises, {}, [](const wire::Vote& vote) { return from_wire(vote.accepted_ballot()); });
  const bool is_own = !latest.has_accepted();
  if (is_own && !value) {
    co_return false;
  }
  *proposal.mutable_value() = is_own ? *value : latest.accepted();
  if (!co_await run_phase(current, proposal, kLease + kVoteTimeout)) {
    co_return false;
  }

  ++epochs_decided_;
  wire::Configs decided;
  *decided.mutable_configs() = proposal.value().configs();
  std::vector<PeerInfo> former;
  std::ranges::transform(current.members, std::back_inserter(former), &Member::peer);
  for (const DiskSet& set : current.history) {
    std::ranges::copy(set, std::back_inserter(former));
  }
  seats_.announce(decided, std::move(former));
  co_return is_own;
}

}  // namespace mosaic::dht
