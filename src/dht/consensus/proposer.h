#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Those of the epoch that these votes have decided. See tests/models/suspending.pml.
Config::Times times_after(const Config& current, const std::vector<wire::Vote>& votes, bool ends_a_lease);

// The proposer's half of Paxos.
class Proposer {
 public:
  Proposer(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {}

  // Tries once to decide the epoch after `current`, and announces the decision. That is `value` unless a voter has
  // accepted something else. Without a value it only finishes another's proposal. Returns what was decided.
  // `value` goes to the vote only with the consent of every peer that it adds. Each phase waits `patience` for votes.
  // `known` are the runs that have answered before the call.
  Task<std::optional<wire::Successors>> propose(Config current, std::optional<wire::Successors> value,
                                                std::vector<PeerInfo> known, Duration patience);
  // The same for one edit of many ranges, whose votes share their messages and syncs. It chooses the stand-ins, counts
  // only voters that have not restarted, and leaves another's proposal unfinished. Returns each range's next epoch.
  Task<std::vector<std::optional<Config>>> propose(std::vector<Config> ranges, wire::Edit edit, Duration patience);

  // Whether the peer was lately asked for its consent in vain, so that naming it again would hold a range up.
  bool is_unwilling(PeerId peer) const;
  uint64_t epochs_decided() const { return epochs_decided_; }

 private:
  using Votes = std::vector<wire::Vote>;
  struct Phase;

  wire::Ballot next_ballot(const std::vector<Config>& ranges);
  // For each range the votes in favour, or none unless they are a quorum.
  Task<std::vector<Votes>> run_phase(Phase phase);
  Config::Times times_of(const Config& current, const wire::Successors& value, const Votes& votes) const;
  // Whether further votes may lower the fence by more than the wait for them.
  bool is_fenced_long(const Config& current, const wire::Successors& value, const Votes& votes) const;
  // Remembers those that have not.
  bool all_consented(const std::vector<PeerInfo>& recruits, const Votes& assents);

  Context& context_;
  Replicas& replicas_;
  // Only grows, so that this run never uses one ballot for two values.
  uint64_t highest_round_ = 0;
  uint64_t epochs_decided_ = 0;
  std::map<PeerId, Time> unwilling_until_;
};

}  // namespace mosaic::dht
