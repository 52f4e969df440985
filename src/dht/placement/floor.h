#pragma once

#include <map>
#include <vector>

#include "dht/config.h"
#include "dht/directory/peer_table.h"

namespace mosaic::dht {

inline constexpr size_t kMostSteadyPeers = 16;
// Among a range's steady peers, it says that there have been too many machines to list. Those could not take their
// part back, so the list then stays as it is.
inline constexpr PeerId kFurtherMachines{UINT64_MAX};

// Whether these runs, which have answered together, are on three machines that stay up.
bool earn_a_floor(const std::vector<PeerInfo>& together);

// Config::steady_peers and Config::never_together.
struct SteadyPeers {
  std::vector<PeerId> ids;
  std::vector<std::pair<PeerId, PeerId>> never_together;

  static SteadyPeers of(const Config& config) { return {config.steady_peers, config.never_together}; }
  static SteadyPeers of_founders(const std::vector<PeerInfo>& roster);
  bool operator==(const SteadyPeers&) const = default;
};

// What a range's members and other peers have said that bears on its floor. See Config::needs_two_machines.
class FloorEvidence {
 public:
  FloorEvidence() = default;
  // `census` are runs from anywhere in the network that have just answered together. The table must outlive this.
  FloorEvidence(const PeerTable& peers, std::vector<PeerInfo> census) : peers_(&peers), census_(std::move(census)) {}

  void hear(const wire::SurveyReply& reply);
  // For the epoch after `current`. `present` are the runs that have answered for it.
  SteadyPeers steady_peers(const Config& current, const std::vector<PeerInfo>& present) const;
  // The same for any list, whatever an operator allows.
  SteadyPeers updated(SteadyPeers known, const std::vector<PeerInfo>& present) const;

 private:
  const PeerRow* row_of(PeerId id) const { return peers_ == nullptr ? nullptr : peers_->find(id); }
  // If the runs earn a floor, `known` comes to have one peer for each of their machines.
  void add_machines(const std::vector<PeerInfo>& together, SteadyPeers& known) const;
  // For one of them. Returns the peer that stands for its machine, or would if there were room.
  PeerId add_machine(const PeerInfo& run, const std::vector<PeerInfo>& together, SteadyPeers& known) const;
  // Peers that the network has had and that are not `present`, each labelled with the machine that it may be on.
  std::vector<PeerInfo> absentees(const Config& current, const std::vector<PeerInfo>& present) const;

  const PeerTable* peers_ = nullptr;
  std::vector<PeerInfo> census_;
  bool allows_one_machine_ = false;
  // Some member remembers as many addresses as it can.
  bool may_have_forgotten_ = false;
  std::map<Address, PeerInfo> remembered_;
};

}  // namespace mosaic::dht
