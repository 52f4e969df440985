#pragma once

#include <optional>
#include <vector>

#include "dht/epochs/seats.h"

namespace mosaic::dht {

// The proposer's half of Paxos.
class Proposer {
 public:
  Proposer(Context& context, Seats& seats) : context_(context), seats_(seats) {}

  // Tries once to decide the epoch after `current`, and announces the decision. That is `value` unless a voter has
  // accepted something else. Without a value it only finishes another's proposal. Returns whether `value` was decided.
  Task<bool> propose(Config current, std::optional<wire::Successors> value);

  uint64_t epochs_decided() const { return epochs_decided_; }

 private:
  // The granted votes, if they are a quorum.
  Task<std::optional<std::vector<wire::Vote>>> run_phase(Config current, wire::Proposal proposal, Duration timeout);

  Context& context_;
  Seats& seats_;
  // Only grows, so that this run never uses one ballot for two values.
  uint64_t highest_round_ = 0;
  uint64_t epochs_decided_ = 0;
};

}  // namespace mosaic::dht
