#pragma once

#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/resignations.h"

namespace mosaic::dht {

// Those of the epoch that these votes have decided.
Config::Times times_after(const Config& current, const std::vector<wire::Vote>& votes, bool ends_a_lease);

// The proposer's half of Paxos.
class Proposer {
 public:
  Proposer(Context& context, Replicas& replicas)
      : context_(context), replicas_(replicas), resignations_(context, replicas) {}

  // Tries once to decide the epoch after `current`, and announces the decision. That is `value` unless a voter has
  // accepted something else. Without a value it only finishes another's proposal. Returns what was decided.
  // `value` goes to the vote only with the consent of every peer that it adds. Each phase waits `patience` for votes.
  // `known` are the runs that have answered before the call.
  Task<std::optional<wire::Successors>> propose(Config current, std::optional<wire::Successors> value,
                                                std::vector<PeerInfo> known, Duration patience);

  // Whether the peer was lately asked for its consent in vain, so that naming it again would hold a range up.
  bool is_unwilling(PeerId peer) const;
  uint64_t epochs_decided() const { return epochs_decided_; }

 private:
  struct SecondPhase;

  // The times of the next epoch, if a quorum accepts. The voters are asked again whenever a holder resigns, since they
  // can then wait less.
  Task<std::optional<Config::Times>> run_second_phase(Config current, wire::Proposal proposal,
                                                      std::vector<PeerInfo> known, Duration patience);
  Task<> ask_to_accept(SecondPhase* phase);
  Task<> ask_again_once_resigned(SecondPhase* phase, PeerInfo holder);
  // The votes in favour, if they are a quorum. It also asks the recruits, and waits for their answers.
  Task<std::optional<std::vector<wire::Vote>>> run_phase(Config current, wire::Proposal proposal,
                                                         std::vector<PeerInfo> known, std::vector<PeerInfo> recruits,
                                                         Duration timeout);
  // Remembers those that have not.
  bool all_consented(const std::vector<PeerInfo>& recruits, const std::vector<wire::Vote>& assents);

  Context& context_;
  Replicas& replicas_;
  Resignations resignations_;
  // Only grows, so that this run never uses one ballot for two values.
  uint64_t highest_round_ = 0;
  uint64_t epochs_decided_ = 0;
  std::map<PeerId, Time> unwilling_until_;
};

}  // namespace mosaic::dht
